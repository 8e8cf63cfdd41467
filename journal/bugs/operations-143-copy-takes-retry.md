# operations-143: an earlier copy took the retry that should finish a restored task

A model tester found it on real processes. A backup with a running `_delete_by_query` on a pattern was restored with `--as`, and then under its own name. The retry reported 100 deletions, but made them in the copy, and the index kept 90 matches. It is new since 0.4.0.

- **Cause:** of two tasks with one original index, the older one answered. An imported task starts at its restore, so the order of the restores decided.
- **Fix:** the task of a copy under another name always yields. The copy keeps its matches, as it did in the other order.
- **Test:** `tasks/earlier_copy_takes_retry_of_restored_task.py`, in CI.
- **Cost:** none.
