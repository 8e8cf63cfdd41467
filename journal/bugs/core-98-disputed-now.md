# core-98: one fast clock decides the `now` of a by-query task

Found by a model tester, on real processes with libfaketime.

- **Symptom.** A node's clock stepped two days ahead while it was cut off, or it restarted with that time while another node was down. `expires < now` through it deleted 60 of 60 live documents.
- **Cause.** The plan took `ClusterClock.getEpochMillis()`, which is the wall clock after a comparison without a majority.
- **Fix.** A query that may use `now` needs a time that continues the last one on which a majority agreed. Otherwise the node compares the clocks up to twice, and then answers 503.
- **Rejected on paper.** The reading that expiry uses: it only bounds the time from above, and `starts > now` deletes too much with a slow clock. A new comparison for every task: it would refuse a node whose time is known while peers are down.
- **Tests.** `ByQueryTimeTest.disputedClockDecidesNoQueryWithNow`, and `clocks/disputed_clock_deletes_live_documents_by_query.py`.
- **Cost.** A node that has restarted, and reaches no majority of the up to five sampled clocks, refuses such queries. That includes one of two nodes while the other is down.
