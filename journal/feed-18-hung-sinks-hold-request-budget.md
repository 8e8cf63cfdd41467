# feed-18: sinks that hung on appends delayed every other sink of their node

Found by a model tester of the fix of [feed-4](feed-4-push-backlog-exhausts-heap.md), which caused it. A healthy sink waited 19 s, repeatedly.

- **Cause.** The fix assumed that a failing sink gets only queries. One that answers queries gets full requests again, and held the budget for each timeout.
- **Failed attempt.** Sinks whose last append had failed or been slow got a separate half of the budget. When 64 sinks froze at once, each first had to
  time out in the other half, so the stall grew to 60 s.
- **Fix.** While the budget is exhausted, a consumer sends requests of at most 128 KiB, which need a reservation only during their collection.
- **Test.** `PushDeliveryTest.sinksThatTimeOutOnAppendsDoNotDelayAFastSink`.
- **Cost.** Up to 16 MiB more for 128 consumers. An event of over 64 KiB can still wait behind hung sinks.
