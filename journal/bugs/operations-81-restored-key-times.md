# operations-81: the deletion of a restored index forgets the times of its keys

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A key is dated 55 s or 5 minutes ahead. Its index is backed up, restored and deleted, and the retry gets 201 with a new event id. Release 0.4.0
  has it too.
- **Cause.** `StateTransition.beginImport` raises `keyTimeBound` only to the time of the import, and a `Restore` record does not raise it.
- **Fix.** The leader logs an imported outcome whose key is not below the bound as a `KeyOutcome`. That stores the same value, and every release raises the bound for it, so it needs no feature level.
- **Rejected on paper.** Raising the bound when a `Restore` is applied: replicas of 0.4.0 would reach another state from the same entry.
- **Tests.** `BackupTest.keyTimeBoundCoversRestoredKeysThatAreDatedAfterTheRestore`, and `retries/deletion_of_restored_index_forgets_key_times.py`.
- **Limit.** An index that an earlier release restored keeps its low bound, which matters until real time has passed the key's date.
- **Cost.** One more log record for each such outcome of a restore.
