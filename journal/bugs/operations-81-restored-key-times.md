# operations-81: the deletion of a restored index forgets the times of its keys

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A key is dated 55 s or 5 minutes ahead. Its index is backed up, restored and deleted, and the retry gets 201 with a new event id. Release 0.4.0
  has it too.
- **Cause**, read in the code. `StateTransition.beginImport` raises `keyTimeBound` only to the time of the import, and the imported outcomes do not raise it.
- **Fix.** None was tried.
- **Test.** `retries/deletion_of_restored_index_forgets_key_times.py` is expected to fail.
