# clients-153, clients-158: a backlog never passes a slow link

Found by a model tester of the connectors, on real processes of release 0.4.0.

- **Symptom.** A sink behind 64 KiB/s got 0 of 3,000 events in 150 s after an outage (clients-153). A `FeedProcessor` behind 200 KiB/s got 0 of 1,000 in
  90 s (clients-158). Both links carry the same writes without a backlog.
- **Cause**, read in the code. A request to a sink has up to 2 MiB and 20 s, and a read up to 4 MiB and 15 s. After a timeout, `ConsumerPublisher` and
  `FeedConsumer` repeat the same size.
- **Fix.** None was tried.
- **Tests.** `feed/slow_sink_link_never_drains_backlog.py` and `clients/feed_processor_never_drains_backlog_over_slow_link.py` are expected to fail.
