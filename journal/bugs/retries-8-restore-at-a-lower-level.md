# retries-8: a backup from level 2 doubles a retry at level 1

Found by a model tester of the fix of [writes-6](writes-6-derived-ids.md), which caused it.

- **Symptom.** After the restore, the retry of a keyed bulk item without an id made a second document and event.
- **Cause.** Level 1 derives another id, so it misses the outcome. `restore` refused only backups with histories or events.
- **Fix.** A cluster at level 1 restores no backup of format version 2, as 0.2.0 does not. A backup gets that version from the level after its last page,
  because one that spans the raise has such outcomes too.
- **Cost.** The operator must raise the target's level first, also with `--no-consumers`. The check is in the command, like the earlier one.
- **Tests.** `BackupFeatureLevelTest.firstLevelRefusesABackupThatEndedAtTheSecond` fails without the fix. The refusal broke the set-up of
  `restore_at_level_1_doubles_retry.py`, which was [adapted](../test-changes.md#retries-8).
