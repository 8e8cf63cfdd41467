# backup-11: a write still created a deleted index that had a consumer

Found by a model tester of backup and restore; see [its findings](../findings/later-fixes-backup.md).

- **Symptom.** A write between the deletion and the restore got 201, and the restore failed.
- **Cause.** The first commit for [operations-24](operations-24-writer-blocks-replacement-by-restore.md) stored `WriteHistory.hadConsumers`, but `WriteTargetResolver` did not read it.
- **Fix.** It does now, and answers 404. The test and the cost are those of operations-24.
