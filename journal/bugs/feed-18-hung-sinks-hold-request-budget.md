# feed-18: sinks that hung on appends delayed every other sink of their node

Found by a model tester of the fix of [feed-4](feed-4-push-backlog-exhausts-heap.md), which caused it. A healthy sink waited 19 s, repeatedly.

- **Cause.** The fix assumed that a failing sink gets only queries. One that answers queries gets full requests again, and held the budget for each timeout.
- **Failed attempt.** Sinks whose last append had failed or been slow got a separate half of the budget. When 64 sinks froze at once, each first had to
  time out in the other half, so the stall grew to 60 s.
- **Fix.** While the budget is exhausted, a consumer sends requests of at most 128 KiB, which need a reservation only during their collection.
- **Test.** `PushDeliveryTest.sinksThatTimeOutOnAppendsDoNotDelayAFastSink`.
- **Cost.** Up to 16 MiB more for 128 consumers.

## Large events

An event of over 64 KiB still waited for the budget.

- **Fix.** The budget has 20 MiB of headroom for a waiter whose failure domain holds no bytes. A domain is a sink's host and port, except that all
  sinks that [have hung](feed-25-one-error-stalls-large-event.md) are one domain. Hung sinks therefore cannot use up the headroom, and those with small events never wait for it.
- **Rejected on paper.** Cancelling the oldest requests: a sink that is only slow could then never receive a large event.
- **Test.** `PushDeliveryTest.hungSinksDoNotDelayLargeEventsOfAnotherSink`.
- **Cost.** Up to 20 MiB more.
- **Limit.** Until hung sinks have timed out once, a large event still waits if it has their address, or if they have many addresses and large events of their own.
  Before that timeout, they look like slow sinks, and the memory has to be bounded.

`feed/silent_sink_stalls_large_events.py` had once passed without this fix. With the freeze at different times, it passed in two of four more runs. The first guess was that the queue froze before its first answers,
but the script also passed after waiting for an append to every topic. By the code, a frozen queue gets only the requests that are in flight or collected at that
moment, and queries afterwards, so a race decides whether they fill the budget. `feed/hung_appends_stall_large_events.py` has a sink that keeps getting full requests.

## Hung sinks with small events

- **Cause.** Any bytes of a failure domain kept its waiters from the headroom, also those of a backlog of small events, which never use the headroom.
- **Fix.** Only the bytes that a sender has waited for count against its domain. The memory bound is unchanged.
- **Tests.** `PushDeliveryTest.backlogsOfHungSinksDoNotDelayALargeEventForTheirAddress` and `feed/hung_appends_stall_topic_at_same_address.py`.
- **What remains.** Hung sinks with large events of their own take their domain's turn (`feed/hung_large_appends_stall_topic_at_same_address.py`).
  Releasing a reservation once the body is in the socket would cover sinks that read it; that was not built.
