# core-180: concurrent slow filters exhausted the heap

A model tester found it on real processes. The time slices of [limits-26](limits-26-slow-filters-delay-filtered-bulk.md) caused it, and it was never released.

- **Symptom.** 1,000 concurrent gets with 15 KB of `filter_path` stopped a node with a heap of 640 MB.
- **Cause.** Every slow filter was in progress at once, each with over 1 MB of compiled patterns. The wrong guess was that the request memory bounds them.
- **Fix.** `FilterExecutor` admits four filters for each processor. The others wait before they compile anything.
- **Failed attempt.** With the wait counted in every timeout, 257 of the 1,000 got a 500. It now counts only for the `_source` patterns of reads.
- **Tests.** `FilterExecutorTest` failed without the fix. `limits/concurrent_filters_exhaust_heap.py` passes.
- **Cost.** Part of limits-26 is open again: a filtered write, or a slow `filter_path`, can wait for the timeouts of dozens of slow filters of its kind, four at a time for each processor.
