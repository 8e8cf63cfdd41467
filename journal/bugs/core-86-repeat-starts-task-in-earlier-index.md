# core-86: a repetition started a new task in an index that had been copied earlier

A model tester found it: it deleted 50 documents that were written after the restore.

- **Cause.** The index had no entry, so it counted as a replacement that the task had never covered.
- **Fix.** The same as for core-85. See [the design](../by-query-backup.md#the-replay-was-too-general).
- **Test.** `ByQueryRestoreTest` and `repeat_starts_new_task_in_index_that_was_copied_earlier.py`.
- **Cost.** The task gets a 409.
