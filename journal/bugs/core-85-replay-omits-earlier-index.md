# core-85: a restored task omitted an index that had been copied before its start

A model tester found it: it reported 200 deletions, and 100 matches remained.

- **Cause.** That index had no entry for the task, but the counts included it.
- **Fix.** A task names its indices, and the backup adds the missing entries without a plan. See [the design](../by-query-backup.md#the-replay-was-too-general).
- **Test.** `ByQueryRestoreTest` and `replay_omits_index_that_was_copied_earlier.py`.
- **Cost.** The task gets a 409.
