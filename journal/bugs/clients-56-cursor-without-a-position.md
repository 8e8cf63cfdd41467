# clients-56: a cursor from a first read that missed a shard skipped events after a later commit

Found by a model tester of the clients.

- **Symptom.** The client's database returned to such a cursor, and the read had 172 of 270 retained events.
- **Cause.** The cursor had no position for that shard, which stood for whatever was committed at each later read.
- **Fix.** Such a cursor gets a random id. When the shard first sees the id, it logs its committed position for it, and starts there ever after.
- **Tests.** `PullDeliveryTest.cursorOfAFirstReadThatMissedAShardIsRepeatableAfterACommit`, and `feed/cursor_with_unavailable_range_skips_events.py`.
- **Cost.** One commit per such cursor and shard. It needs feature level 2: a shard command, and a field each in the shard state, the cursor and `feed.read`.

| Option rejected on paper | Reason |
|---|---|
| Refuse a first read while a shard is unavailable | One shard would stop every client that keeps no cursor. |
| Start at the consumer's start | Repeats committed events for such a client. |
| Refuse the cursor once its other positions are below a commit | Misses the commit if those shards are idle, and refuses a client that only observes. |
| Compare the times of the read and of the last commit | Clock skew would refuse correct cursors. |

## Over 64 such cursors

- **Symptom.** A shard keeps 64 ids for each consumer. An evicted one started at the committed position again, and skipped events.
- **Cause.** With random ids, the shard could not tell an evicted id from a new one.
- **Fix.** Ids rise with time, and the lowest is evicted. A 65th entry has the highest evicted id and the lowest evicted positions. A cursor up to that id
  gets a 400 if a commit has passed those positions. That holds whatever the clocks do, and a restore checks the same positions.
- **Tests.** `PullDeliveryTest.cursorWithAnEvictedStartIsRepeatableUntilACommitAndThenRefused`, and `feed/many_partial_first_reads_skip_events.py`.
- **Cost.** A cursor that reaches the shard only after 64 with higher ids can be refused although it would skip nothing. A clock that is ahead makes such ids.

## Below feature level 2

The skip remains until the level rises. Nodes of 0.2.0 must decode every cursor, and theirs has no field for an id. Without one, a gap that is used for the first
time equals one that is used again, so only the options in the table are left. `upgrade/first_level_cursor_with_unavailable_range.py` is expected to fail.

## Outcome

Level 1 no longer runs, but its cursors outlive it. One with a gap and no read id now gets a 409 until it is adopted
(`FeedCursorTest.gapWithoutAReadIdNeedsAnAdoption`). See [unverified-cursors.md](../unverified-cursors.md).
