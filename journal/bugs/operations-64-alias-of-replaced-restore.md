# operations-64: a restore left its alias to an unfinished index that it replaced

Found by a model tester of release 0.4.0.

- **Symptom.** After the interrupted restore of an older backup, no index had the alias. A write created an index of its name, and reached no consumer.
- **Cause.** `AliasRestore` took the alias of that index for a change since the backup.
- **Fix.** It ignores the indices that the run replaces, and replaces an outdated write index first.
- **Tests.** `RestoreIT.restoreTakesTheAliasFromTheUnfinishedIndexOfAnotherBackup`, and `backup/restore_after_other_backup_drops_alias.py`.
- **Cost.** None.
