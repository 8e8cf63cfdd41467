# One decision for every cursor that cannot be verified

Seven bugs had one cause: the cluster lacked the evidence to tell whether a consumer had received some events, and guessed.
[J5](bugs/J5-high-sink-cursor.md), feed-16, feed-27, [operations-33](bugs/operations-33-restore-accepts-refused-cursor.md) and clients-56 skipped events
(in their scripts, 5 of 30, 100 of 100 and 10 of 10). [J6](bugs/J6-restore-drops-undelivered-events.md) and backup-10 doubled them (20 of 10, 200 of 100).

Each now stops with an error that prints `POST /_feed/NAME/_resolve?action=adopt`, `replay` or `skip`.

## Where the decision is stored

Only the last was built.

| Option | Verdict |
|---|---|
| In a new cursor, which the request returns | Needs no format, but the Kafka relay and `FeedProcessor` keep their cursor where an operator cannot easily replace it. |
| One record for each refused cursor | Exact, but 1,024 slices need 1,024 requests. |
| In each shard's `CursorLimit` | Works at level 2, but the request could reach only some shards, and pull coordinators do not see it. |
| One field of the consumer in the metadata | One atomic, fenced request. It needs level 3, so an affected consumer waits until the level is raised. |

A flag alone would have brought J5 back for every adopted consumer. An adoption therefore queries the sink and stores its positions; any other
position without a token is refused again.

## The cases

- **Sinks.** Tokens are mandatory. That deleted `RefusedCursor`, the bound on tokenless positions and the negotiation of tokens. Their bytes remain
  as reserved fields, which 0.3.0 reads after a rollback.
- **Pull cursors without epochs.** Refusing them all would stop every pull client at an upgrade from level 1. Instead, the first leader after it logs two
  epochs: one with an id below 2^30 for the existing events, and its own. A cursor without an epoch is valid only within the first. Recognizing that epoch by
  its first sequence number failed on paper for an empty shard, where both begin at 0. A start from old disks *under level 1* leaves no evidence, and stays a limit.
- **A former cursor of a later epoch** is asked about only if the backup has unacknowledged records in that shard. The checks run in every term, so asking
  always would fail consumers that 0.3.0 restored long ago. A shard whose own cursor has moved in the sink does not ask.
- **A read without a cursor.** The first plan made `skip` a former cursor that had passed everything. Such a cursor starts at the consumer's start, so it would
  have repeated new events after a commit. `skip` is a filter instead, which also covers sinks, the lag and later backups. The shard refuses only while its
  committed position is still the start, so `feed tail` works once the real client has committed.
- **A second restore.** One append without events moves a marker cursor from 0 to 1, with a token derived from the new consumer. It is keyed by the former
  feed rather than by the backup, because two backups of one source can hold the same events. The price is a needless question if they do not.
  A decision takes the marker over, so that a backup of that restore is not asked again. A restore by 0.3.0 left no marker.

## Cost

The question about a later epoch is more common than expected: three history checks without any old disk met it, after failovers and splits, and now
send `adopt`. A consumer has one decision, so `replay` for a slice without a cursor also applies to another slice's unverified cursor.
Adopting and reading that cursor first avoids the repetition.

## Tests

`FeedServiceTest.cursorWithoutATokenIsAcceptedOnlyAtItsAdoptedPosition`, `FeedStateTest`, `FeedCursorTest`, `RestoredConsumerTest`,
`RestoreIT.restoredEventsThatMayRepeatWaitForTheOperator`, and `feed/cursor_without_epoch_skips_after_old_disks.py`.

## What the positions did not show

Tests on real processes found five faults. Four inferred the existence of restored events from positions.

| Case | Result | Fix |
|---|---|---|
| A consumer commits while `backup` copies its 5,000 events. | The first page of 2,048 stayed in the backup, below `backlog_start`. A read without a cursor returned them with a 200, and never the 2,952 later edits of the same documents. | `restore` omits every event below `backlog_start`. |
| Two shards are restored as one. A client reads a page from its old cursor, commits, and reads without a cursor. | 25 of 65 events were repeats, because a commit stores no former cursor. | The shard refuses while the record at the committed position is a restored one. |
| A shard has no restored event, so a commit leaves its position at the start. | A read without a cursor got 409 after the shard's first write. | The same. |
| Writes continue during a backup, and the consumers keep up. | The log ended above the acknowledgement, so "0 events" counted as a backlog: a 409, and `failed` after a second restore. | Without an event, `restore` ends the timelines at `backlog_start`, as in an idle backup. |
| `skip` with 5,000 restored events | `lag_events` was 4,725, because only its first page used the filter. | The block counts omit them too. |

Other options:

- Restarting the copy after an acknowledgement might never end under load, and would not correct the backups of 0.3.0.
- Storing former cursors in a commit would avoid the second case's 409, but needs a new log entry and shard state. The refusal needs no format. It also
  asks when no later event would have been skipped.
- A flag for an empty backlog would need level 3, and level 2 has no `_resolve` to end the needless refusal.

The tests are `BacklogRestoreTest`, `CountedIntervalTest`, `RestoreIT.readWithoutACursorIsRefusedUntilACommitPassesAllRestoredEvents` and
`RestoreIT.shardWithoutRestoredEventsNeedsNoResolution`.
