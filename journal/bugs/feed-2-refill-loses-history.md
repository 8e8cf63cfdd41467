# feed-2 and history-1: a shard trimmed the history of a refill that it had accepted

Found by two model testers, of the feed and of recorded histories. A sink was restored from a backup, or replaced by an empty
one. The refill began, and the sink was then down while writes exceeded the retention. The consumer ended as `failed`, and its
missing events were gone.

## Cause

`ShardDelivery` accepted the lower cursor in memory only. The logged acknowledgement never fell, and the trimmer reads only that.

## Fix

A publisher logs `RewindConsumer` before it sends a batch from a lower cursor. The leader refuses the command below its pending
floor, and a trim is checked against the pending positions, so the first of the two wins. Pull commits still never move back.

- The rewind carries the next version of the consumer's `CursorLimit`, so a repeated one changes nothing.
- A publisher's acknowledgement names the version under which it was accepted. The leader drops it after a later one.
- The first accepted cursor of a term or of a sink is always logged as a rewind, because the publisher cannot see a higher
  acknowledgement that is still pending. It replaces the command that removed the limit, so it adds no commit.

## Tests

`FeedServiceTest.acceptedRefillHoldsItsHistoryThroughAFailoverAndASplit` got 0 of 40 events before the change.
`HistoryTest.lateAcknowledgementDoesNotUndoARewindAndNoRewindPassesTheFloor` covers the order of the commands. The feed's model
cluster now runs at feature level 2, with unchanged assertions.

## Cost

One commit and one query before a refill. The command needs feature level 2. Below it, a refill relies on the
[retention before the acknowledged position](feed-8-retention-below-setting.md), which does not cover history that only another
consumer holds, or a low disk.
