# limits-24: busy node refuses search as too large

Found by a model tester, on real processes; see [its findings](findings/last-fixes-limits.md).

- **Symptom.** A large search of many indices meets a busy or cold node: it gets 413, although it can fit. New since 0.2.0.
- **Cause.** `MemoryPool.forRequest` sums the copies of the request that wait in the queue.
- **Fix.** None yet.
- **Test.** `limits/busy_node_refuses_search_as_too_large.py` is expected to fail.
