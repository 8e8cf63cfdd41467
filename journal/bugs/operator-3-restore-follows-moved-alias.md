# operator-3: after a restore, a key applied its task to the new index of an alias

A model tester found it: 30 counters were incremented twice in a new cluster.

- **Cause.** Only the task knew its indices, and the backup lacked it.
- **Fix.** A [backup holds each keyed task](../by-query-backup.md), and a retry stays on its indices.
- **Test.** `by_query_retry_after_restore_applies_twice.py`.
- **Cost.** As for byquery-6.
