# core-70: one wrong clock decided `now`

A model tester found it: through a node whose clock was two days ahead, a task deleted 100 live listings.

- **Cause.** Tasks and searches read the wall clock, although the node had overruled it.
- **Fix.** Both use the clock on which a majority agrees.
- **Test.** `ByQueryTimeTest.oneFastClockDoesNotDecideNow` and `one_fast_clock_deletes_live_documents_by_query.py`.
- **Cost.** None.
