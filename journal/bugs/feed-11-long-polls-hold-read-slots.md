# feed-11: abandoned long polls on a busy index blocked every feed read on their node

A model tester of the feed found it on release 0.2.0; see section 11 of [its findings](../findings/feed.md).

- **Cause.** A read kept its slot while any shard had new records, even if all were filtered. It did not notice that its client had left.
- **Fix.** A read without events queues for its slot again after each round, and stops waiting once its connection is closed.
- **Tests.** `PullDeliveryTest.readsThatSkipFilteredRecordsYieldTheirSlotsBetweenRounds` and `longPollEndsAfterItsClientHasLeft`.
- **Cost.** A client that half-closes its connection gets an empty page before the end of its `wait`.
