# core-211: retry skips restore

A model tester found it on real processes, at 262939b5. Commit 262939b5 introduced it.

- **Symptom.** A by-query task ran in a restored index, its alias moves to another restore of that backup, and the first is deleted: the retry reports changes that the index lacks.
- **Cause**, read in the code. `KeyedTasks.succeedsAny` needs the deleted index's metadata, so the second index is no replacement, and `rejectSuccessors` does not refuse it either.
- **Test.** `tasks/retry_skips_restore_after_source_is_deleted.py`, which is expected to fail.
- Fix: If the task's index is deleted and the other restore is older than the task, their order is unknown, and the retry gets a 422. That also applies to operations-131.
- Tests: `ByQueryRestoreTest.taskOfADeletedCopyDoesNotRunAgainInARestoredSource`, and the script.
- Cost: such a retry needs a new key.
