# operations-118: the restore of a backup taken during a rollover expires documents that the source keeps

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium (deletes acknowledged documents from the restore, without a notice; no fault, and a large rollover lasts hours).
- Promise: O1, O4; docs/housekeeping.md#expiry ("A rollover runs: a document is deleted only if it has expired under the settings of both generations"). It is housekeeping-1 by way of a backup.
- Trigger: `_rollover` extends `expiry.after` and is accepted; documents that are due only under the former value are written; `backup` ends before the switch; restore.
- Cause: `BackupRoutes.renderIndex` exports only `index.definition()`, never `pendingDefinition`. Neither command mentions the rollover, and expiry resumes at once under the former settings.
- Script: `backup/restore_during_rollover_expires_kept_documents.py`
- `VIOLATION: the source keeps 100 acknowledged documents under its accepted rollover, but the restore of a later backup has deleted all but 0`
