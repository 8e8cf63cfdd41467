# operations-84: the backup of a named index needed a metadata majority

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** With two of three nodes killed, `backup --index` retried a 503 until it was killed, although the index's only voter ran. Release 0.4.0 took 2 s.
- **Cause**, read in the code. The request for keyed by-query tasks, which came with cff1cdf8, needed the metadata leader.
- **Fix.** Since 34359a10, the tasks are backed up without a metadata majority.
- **Test.** `backup/backup_needs_metadata_majority.py`.
- **Cost.** Without a metadata majority, a backup waits 10 s for each index and has only the tasks that its node knows. After a restore, those that were running get a 409.
