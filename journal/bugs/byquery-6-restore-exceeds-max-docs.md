# byquery-6: after a restore, a key applied `max_docs` again

A model tester found it: one key with `max_docs` 100 deleted 200 documents.

- **Cause.** A backup had no tasks, so the repeated request started with empty counts.
- **Fix.** A [backup holds each keyed task](../by-query-backup.md).
- **Test.** `ByQueryRestoreTest` and `repeat_after_restore_exceeds_max_docs.py`.
- **Cost.** It needs feature level 4.
