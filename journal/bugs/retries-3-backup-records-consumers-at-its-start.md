# retries-3: backup records consumers at its start

Found by a model tester of retries, backups and paging, on real processes. The fix of [backup-3](backup-3-moved-consumer-fails-restore.md) caused it.

- **Symptom.** A consumer starts to lag during a backup: the restore reports 0 undelivered events.
- **Cause**, read in the code. The backup lists consumers, with `lag_events`, at its start instead of after the pages.
- **Fix.** The set of consumers is that of the start, and each status is read again after the pages, for one more request per index.
- **Test.** `backup_records_consumers_at_its_start.py`, which CI does not run.
