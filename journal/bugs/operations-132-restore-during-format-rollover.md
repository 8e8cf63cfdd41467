# operations-132: the remainder of operations-118, for a rollover that changes the expiry field's mapping

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium-low (the restore deletes acknowledged documents; rare trigger). Not a regression; 6e5e1da5 leaves it.
- Promise: docs/backup.md: "the restored index expires no document that the rollover keeps".
- Trigger: a backup runs during a rollover that changes the expiry field's `format`, here from `epoch_millis` to `epoch_second`, while clients already write the new format.
- Cause: `BackupRoutes.renderIndex` and `IndexSettings.limitExpiryTo` compare only the settings of the two generations, not the field's mapping. Neither command warns.
- Script: `backup/restore_during_format_rollover_expires_kept_documents.py`
- `VIOLATION: the source keeps 100 acknowledged documents under its accepted rollover, but the restore of a later backup has deleted all but 0`
