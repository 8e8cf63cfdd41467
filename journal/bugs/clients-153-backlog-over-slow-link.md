# clients-153, clients-158: a backlog never passes a slow link

Found by a model tester of the connectors, on real processes of release 0.4.0.

- **Symptom.** A sink behind 64 KiB/s got 0 of 3,000 events in 150 s after an outage (clients-153). A `FeedProcessor` behind 200 KiB/s got 0 of 1,000 in
  90 s (clients-158). Both links carry the same writes without a backlog.
- **Cause.** A request to a sink has up to 2 MiB and 20 s, and a read up to 4 MiB and 15 s. After a timeout, `ConsumerPublisher` and
  `FeedConsumer` repeated the same size.
- **Fix of clients-158.** The timeout of a feed read restarts with each part of the response body. Smaller pages would not help a single large event.
- **Fix of clients-153.** `RequestSizeLimit` halves the size after consecutive requests that failed slowly, down to 64 KiB, and raises it while requests take under 15 s.
  A sender cannot use the same fix as a reader, because socket buffers and proxies accept a body long before the sink has it.
- **Cost.** A reader behind a slow link first waits for two timeouts. After a sink has hung, a backlog starts with smaller requests,
  which reach 2 MiB again within about ten.
- **Tests.** `FeedProcessorTest.readOutlastsTheTimeoutOnlyWhileItsResponseArrives`, `PushDeliveryTest.requestsShrinkUntilABacklogPassesASlowLinkAndGrowAfterwards`,
  `feed/slow_sink_link_never_drains_backlog.py` and `clients/feed_processor_never_drains_backlog_over_slow_link.py`.

## One large event

- **Symptom.** An event of 2 MB never passed a link of 64 KiB/s, and stopped its shard's delivery.
- **Cause.** An event is never split, and every request had 20 s.
- **Fix.** If an event of over 64 KiB is most of a request that times out, the timeout of requests with such an event doubles, up to 20 s for each 64 KiB of it.
  A success lowers it to what was needed. Queries and small events keep 20 s, and a failed request is followed by a query, so an unreachable sink raises it once at most.
- **Rejected on paper.** A timeout in proportion to the size from the start: one lost connection would then delay a 2 MB event by ten minutes.
- **Tests.** `PushDeliveryTest.timeoutGrowsUntilALargeEventPassesASlowLink` and `feed/large_event_never_passes_slow_sink_link.py`.
- **Cost.** A sink that answers queries, leaves a large append unanswered and then recovers without closing that connection waits for up to as long again as it has hung.
  It holds its memory for that time, which can lengthen the remaining wait of [feed-18](feed-18-hung-sinks-hold-request-budget.md).
