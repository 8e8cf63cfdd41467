# operations-60: a backup copied another index in place of a replaced one

Found by a model tester of release 0.4.0.

- **Symptom.** An alias took the name of an index during a backup. The alias's target was in the manifest twice, and was restored without its consumer, 20
  events and aliases.
- **Cause.** `backup` resolved each name only when it reached that index.
- **Fix.** It records the UUIDs at its start, and fails if a name has another meaning later. From such a backup by 0.4.0, `restore` selects the entry with the
  consumers.
- **Tests.** `RestoreIT.backupFailsIfAnIndexIsReplacedBeforeItsFirstPage`, and `backup/backup_drops_consumers_after_index_becomes_alias.py`.
- **Cost.** One request. That backup must be repeated.
