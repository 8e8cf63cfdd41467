# core-14: pull reads of an unavailable shard blocked the feed reads of every index on their node

A model tester of the area `core` found it on release 0.2.0; see section 14 of [its findings](../findings/core.md).

- **Cause.** A read in which no shard answered held its slot for the whole timeout of 5 s. Each slice had to learn of the outage by itself.
- **Fix.** The node remembers the shard instead of the slice. A round of only unresponsive shards asks for 8 KiB from each, and takes no slot.
- **Test.** `PullDeliveryTest.readsOfAnUnavailableShardDoNotQueueForSlots`.
- **Cost.** None. The reads that discover an outage still hold their slots for up to 5 s, once.
