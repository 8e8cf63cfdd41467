# feed-13: one append exhausted the queue's heap

- **Found by** a model tester of the feed, with ten million `{}` events in 30 MB.
- **Cause.** Each event is an array, and only the bytes were limited.
- **Fix.** A request, and a page of a read, has at most 100,000 events. An append also reserves 32 bytes for each, so that concurrent ones get a 429.
- **Test.** `AppendJsonTest.limitsTheEventsOfARequest` and `queue_append_exhausts_heap.py`. The reservation has no test.
- **Cost.** A new 400. A node's 2 MiB of events cannot reach the limit.
