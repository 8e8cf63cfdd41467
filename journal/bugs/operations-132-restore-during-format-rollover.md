# operations-132: a restore expired documents that a rollover of the expiry field's mapping keeps

A model tester found this remainder of operations-118 on real processes.

- **Symptom.** A rollover changed the field's `format` from `epoch_millis` to `epoch_second`. The restore of a backup from that time read 100 new dates as 1970, and deleted their documents.
- **Cause.** `BackupRoutes.renderIndex` compared only the settings of the two generations.
- **Fix.** The backup also has no expiry if `IndexedFields` finds that the new generation may index other values in the field, which covers `copy_to`. `backup` says so.
- **Test.** A case of `BackupJsonTest.backupDuringARolloverExpiresNothingThatEitherGenerationKeeps` failed without the fix.
  The script is `backup/restore_during_format_rollover_expires_kept_documents.py`.
- **Cost.** The operator must set the expiry of such a restored index.
