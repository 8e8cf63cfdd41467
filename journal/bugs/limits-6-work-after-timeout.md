# limits-6: requests kept search threads after their timeout

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

**Symptom.** Two requests made every search get 429 long after their clients had left.

**Cause.** Only the loops over documents checked the timeout. A fetch knew neither its timeout nor its search.

**Fix.** `Cancellation` binds one check to the thread of a query or fetch. Wildcard matching, analysis filters, query texts, fuzzy
rewrites, cached filters, hits and highlighting call it. It is a scoped value because the loops lie in shared analyzers and in
Lucene's callbacks. Its `AbortedException` passes the handlers that skip a bad value, such as `lenient`.

- Work stops 0.9 s after the timeout. At the timeout itself, a partial result could not fetch its hits; after 1 s, the coordinator
  gives up with a 503.
- From feature level 2, `search.fetch_cancellable` carries the search's id and remaining time. At level 1, a remote fetch gets the
  search's whole timeout if it has highlights or other details, and otherwise 30 s.
- `_analyze` has no timeout, and the sloppy phrase would fill the heap first. They get a 400 from the budgets of
  [limits-8](limits-8-analysis-budget.md) and [limits-3](limits-3-requests-exhaust-heap.md).
- The highlighter checks in its field matcher, and not within analysis, where an exception could leave a thread's token stream open.

**Tests.** `QueryWorkLimitTest`, `WorkLimitsIT`; `abandoned_requests_hold_search_threads.py` and
`abandoned_remote_fetch_holds_threads.py` pass.

**Cost.** One new message. A search that would have ended between 0.9 and 1 s after its timeout can now fail.

**Not covered.** One step inside Lucene, such as one fuzzy term or one segment of a filter, runs to its end.
