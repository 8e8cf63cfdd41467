# limits-22: a filtered bulk or `_mget` waited for slow searches, and got 504

Found by a model tester of the fixes for limits. The fix of [limits-7](limits-7-source-filter-on-http-thread.md) caused it.

- **Symptom.** 5,000 updates with `_source=title,price` were saved, but the bulk got 504 while two searches held both search threads.
- **Cause.** Rendering moved to a search thread after 20 ms, and the wait counted towards its timeout. A review had seen the wait, and judged it harmless.
- **Fix.** `SourceRenderer` has threads of its own, and its timeout starts with the work.
- **Tests.** `WorkLimitsIT.filteredGetDoesNotWaitForSearchThreads`, `slow_searches_fail_filtered_bulk.py`.
- **Cost.** Up to one thread per core while they are needed. A large filtered response can still wait behind slow filters.
