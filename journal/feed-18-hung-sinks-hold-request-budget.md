# feed-18: sinks that hung on appends delayed every other sink of their node

Found by a model tester of the fix of [feed-4](feed-4-push-backlog-exhausts-heap.md), which caused it. A healthy sink waited 19 s, repeatedly.

- **Cause.** The fix assumed that a failing sink gets only queries. One that answers queries gets full requests again, and held the budget for each timeout.
- **Fix.** A consumer whose last append failed or took over 1 s uses a separate half of the budget.
- **Test.** `PushDeliveryTest.sinksThatTimeOutOnAppendsDoNotDelayAFastSink`.
- **Cost.** Slow sinks delay each other. Sinks that begin to hang during a backlog still delay the others, until each has had one timeout.
