# operations-118: the restore of a backup taken during a rollover expires documents that the source keeps

A model tester found it on real processes.

- Severity: medium (deletes acknowledged documents from the restore, without a notice; no fault, and a large rollover lasts hours).
- Promise: O1, O4; docs/housekeeping.md#expiry ("A rollover runs: a document is deleted only if it has expired under the settings of both generations"). It is housekeeping-1 by way of a backup.
- Trigger: `_rollover` extends `expiry.after` and is accepted; documents that are due only under the former value are written; `backup` ends before the switch; restore.
- Cause: `BackupRoutes.renderIndex` exports only `index.definition()`, never `pendingDefinition`. Neither command mentions the rollover, and expiry resumes at once under the former settings.
- Script: `backup/restore_during_rollover_expires_kept_documents.py`
- `VIOLATION: the source keeps 100 acknowledged documents under its accepted rollover, but the restore of a later backup has deleted all but 0`
- Fix: The exported settings have the longer `expiry.after` of both generations, and no expiry if the field changes. Taking the new generation's expiry was rejected, because a rollover that shortens it can be cancelled. Refusing the backup was rejected, because a rollover can take hours.
- Test: `BackupJsonTest.backupDuringARolloverExpiresNothingThatEitherGenerationKeeps`. With the fix reverted, four of its six cases fail.
- Cost: after a change of the field, the operator must set the expiry of the restored index. Only `backup` says so, because the manifest has no field for it.
