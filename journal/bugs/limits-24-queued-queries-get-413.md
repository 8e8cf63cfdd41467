# limits-24: a search that fits got 413 on a busy node

Found by a model tester of the fixes for limits. The fix of [J22](J22-small-differences.md) caused it.

- **Symptom.** A large `terms` query over 60 indices got 413 beside two slow searches, and 200 afterwards.
- **Cause.** Its parsed copies counted as one request while they waited, although their number depends on the load.
- **Fix.** They are separate accounts again, and get 429.
- **Tests.** `SearchMemoryTest.queriesThatFillTheMemoryOnlyWhileTheyWaitAreRetryable`, `busy_node_refuses_search_as_too_large.py`.
