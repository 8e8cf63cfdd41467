# operations-61: a repeated restore deleted the consumers and aliases of the unfinished index

Found by a model tester of release 0.4.0.

- **Symptom.** A sink got 0 of 20 later writes, and its consumer was gone. An alias that had been moved to the index was lost, and a write created an index of
  its name.
- **Cause.** `BeginRestore` removed both with the unfinished index, and `restore` created only the backup's again.
- **Fix.** `BeginRestore` moves each consumer that has no references of a backup to the new index, and the shards log it before the index opens. `restore` first
  deletes those that an interrupted run created, and carries over each alias that the backup does not assign.
- **What failed.** The shards' reconciler logged a moved consumer before the import began, which a shard refuses. It now leaves a restoring index to the restore.
  A leader of 0.4.0 still does that, so below level 4 the replacement gets a 409 that names the consumers.
- **Tests.** `RestoreIT.repeatedRestoreKeepsTheConsumersAndAliasesThatWereAddedMeanwhile`, `backup/repeated_restore_deletes_new_consumer.py` and
  `backup/repeated_restore_removes_moved_alias.py`.
- **Cost.** An alias or a paused consumer from the interrupted restore of another backup is kept too. The command reads the aliases at its start, so it misses
  one that is added in the moment before the replacement.
