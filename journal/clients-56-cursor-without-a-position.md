# clients-56: a cursor from a first read that missed a shard skipped events after a later commit

Found by a model tester of the clients.

- **Symptom.** The client's database returned to such a cursor, and the read had 172 of 270 retained events.
- **Cause.** The cursor had no position for that shard, which stood for whatever was committed at each later read.
- **Fix.** Such a cursor gets a random id. When the shard first sees the id, it logs its committed position for it, and starts there ever after.
- **Tests.** `PullDeliveryTest.cursorOfAFirstReadThatMissedAShardIsRepeatableAfterACommit`, and `feed/cursor_with_unavailable_range_skips_events.py`.
- **Cost.** One commit per such cursor and shard. It needs feature level 2: a shard command, and a field each in the shard state, the cursor and `feed.read`.
  A shard keeps the last 64 ids of each consumer; an older one starts at the committed position again.

| Option rejected on paper | Reason |
|---|---|
| Refuse a first read while a shard is unavailable | One shard would stop every client that keeps no cursor. |
| Start at the consumer's start | Repeats committed events for such a client. |
| Refuse the cursor once its other positions are below a commit | Misses the commit if those shards are idle, and refuses a client that only observes. |
| Compare the times of the read and of the last commit | Clock skew would refuse correct cursors. |
