# J5: a sink cursor that is too high skipped events

Known from the review in [sink-cursor-checks.md](../sink-cursor-checks.md). A model tester of recorded histories showed it: an append
without events moves the cursor of an empty topic to 5, and after `PUT _sink` the topic gets only events 5 to 9, with `running`.

**It is fixed for sinks that store tokens, such as the queue. No fix is possible for the others.**

## Fixed: the return to a refused sink

After a start from old disks, a sink is refused, and the documents suggest another `_sink`. That removed the limit. A later
`PUT _sink` back to the first sink was accepted, and skipped the new events below its cursor.

The shard now logs the refused cursor with a hash of the sink's URL and topic. The same cursor from the same sink stays refused
through elections and splits, until that sink reports an acceptable one. Keeping the whole limit for that sink was rejected on
paper: it would refuse a correct copy of the second sink's data at the first address.

`FeedServiceTest.refusedSinkStaysRefusedWhenTheConsumerReturnsToItUntilItIsCorrected` failed before the change. It needs feature
level 2, and costs one commit per refused cursor. A correct copy whose cursor equals the refused one is refused too; another
topic name resolves that.

## A wrong cursor that the shard has never refused

In version 1 of the sink protocol, a sink reports only positions. Take two sinks at position 5, after the shard has sent 10
events. One is a correct backup with events 0 to 4. The other has none of them, or those of a lost timeline. Both give the same
bytes in answer to every request. The first must be refilled from 5, so no publisher can refuse the second.

These were weighed, and the last was built later:

| Option | Verdict |
|---|---|
| Accept a new sink only at the start, or at the acknowledged position | Refuses a backup that is restored at a new address. |
| Accept only positions at which a batch ended | Needs a commit per batch, and under light load every position is one. |
| Keep a second cursor in the sink as evidence | Breaks sinks that hold one cursor per topic. |
| A signed token with the [epoch](feed-1-cursor-of-lost-timeline.md), stored with the cursor | Would close it, but only for sinks that implement a new protocol version. The queue would need a new file format. |

### Tokens

The token of a position is the epoch id of the event before it. A sink shows that it stores tokens by returning `tokens`, and only then gets
them, so the protocol keeps version 1 and strict sinks keep working. The token is not signed: it guards against mistakes, and the sink's writers are trusted.

A missing token can be correct, because a queue may be upgraded after the nodes. The consumer's `CursorLimit` therefore records the position above
which every batch had one. The first version required tokens as soon as the feature level was 2. On rereading, a batch that was collected ahead could
then leave before the shard's first epoch, without a token, and be refused for good. Tokens now begin with that epoch.
The first response parser also took every refusal with tokens for a contradiction, which `PushDeliveryTest` showed.

Tests: `FeedServiceTest.cursorWithoutATokenIsAcceptedOnlyFromBeforeTheSinkStoredTokens`, and `QueueDeletionTest.tokenOutlivesItsSegmentAndIsReplacedWithItsPosition`.
Three queue tests now also expect the empty `tokens`.

It costs about 30 bytes per batch, a field in shard state version 4, and a record type in the queue. A topic with tokens has index version 2, which 0.2.0 refuses.

## Outcome

Tokens are now mandatory, and a position without one needs an adoption of exactly that position. The refused cursors and the bound on tokenless
positions are deleted. See [unverified-cursors.md](../unverified-cursors.md).
