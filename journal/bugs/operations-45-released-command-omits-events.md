# operations-45: `backup` of 0.2.0 omits the undelivered events of a cluster at level 2

Found by a model tester of operations; see [its findings](../findings/final-operations.md).

- **Symptom.** The backup is reported as complete. After its restore, the consumer has 0 of 100 events.
- **Cause.** The old command never requests events or histories, and `BackupRoutes.describeIndex` does not tell it from the new one.
- **Rejected on paper.** Refusing the old command would stop scheduled backups. No fix was tried.
- **Test.** `backup/released_command_omits_events.py` is expected to fail.

Since 0.4.0, nodes [refuse the old command](../first-level-backups.md#the-old-backup-command), and the script passes. A scheduled backup that fails is noticed; an incomplete one is not.
