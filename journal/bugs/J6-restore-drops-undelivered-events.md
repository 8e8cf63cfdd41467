# J6: a restore dropped the events that a consumer had not received

Known from the design in [backup.md](../backup.md). `restore_drops_undelivered_events.py` showed it: after a restore, a consumer
that had lagged by 10 events was `running` and `caught_up` with none of them.

## Cause

A backup held documents and outcomes, but no part of the log.

## Invariant

A restored consumer receives each event that it has not received and whose write is in the backup, once, with its original fields,
and before any new event of that document.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Only report the gap | The events exist at the time of the backup, so they can be kept. |
| Keep the sequence numbers as log positions | A restore can have any number of shards, and each log must be dense. |
| Replay the whole backlog | Most consumers catch up between the backup and the disaster. They would get duplicates, where 0.2.0 gave none. |
| Let `restore` ask the sink what it has | The sink may be down, the backup lacks its credentials, and a pull client cannot be asked. |
| Log the backlog again, and filter it at delivery by the consumer's old cursor | Chosen. |

## Fix

`backup` exports each consumer's unacknowledged events after the documents. `PageSequences` omits those of writes that followed their
document's page, because a retry applies such a write again. `restore` logs the rest as `RestoredEvent` records, which name one consumer and change
no document. A page number in the shard state makes a repeated page harmless.

Each record has its position in every earlier feed. A publisher queries the sink's cursors for those feeds, and `_read` accepts their
pull cursors, whose keys are in the backup. The first plan refused to commit such a cursor, but `FeedProcessor` commits its start cursor, so that is now a no-op.

## Tests

`RestoreIT.cursorContinuesThroughTwoRestoresOfItsBacklog`, `sinkReceivesOnlyTheRestoredEventsThatItLacks`, and
`RestoreTest.repeatedOrLatePageOfEventsIsLoggedOnce`. Two tests asserted the bug, and were changed:

- `BackupIT` expected a lag of 0 and a refused cursor for a consumer that had never committed. It now expects exactly the source's events of the
  restored writes, in order, from that cursor. The refusal of an old cursor is checked in `RestoreIT`, on a consumer without a backlog.
- `RestoreIT.consumersKeepTheirStartAndGetOnlyLaterWrites` expected two consumers to miss a write that they had not read. It now expects that write too.

## Cost

- It needs feature level 2: a log record, a shard command, two RPCs, and a field each in the shard state, the consumer, the cursor and `feed.read`.
- A backup grows by each consumer's backlog, and waits up to 3 s for each index that has one. Events are copied one page at a time.
- A publisher of such a consumer sends one more query per shard and term. A backup has the keys that sign cursors.

## Remaining cases

- A backup from feature level 1 has no events. `restore` prints the lag, and since 0.4.0 the consumer's status [shows the gap](../first-level-backups.md).
- A second restore of one backup repeats the restored events that the first delivered, because it cannot know that consumer's UUID. A pull client gets a 400
  for its cursor. For a sink, it takes events that the source never delivered. [One attempt](#the-attempt-at-a-shared-cursor) failed, and these were weighed:
  - Deliver restored events under the source's feed id. That is exact, but needs a second delivery path by the source's shard ranges, and moves the cursor of a source that still runs.
  - Store a marker cursor in the sink once a shard's restored events are delivered. It is not atomic with them, so it misses a first restore that was abandoned midway.
  - Record each restore in the backup's directory. That fails for a read-only backup or a copy of it.
- A pull client without a stored cursor gets the events again that it committed after the backup. That commit is lost with the cluster.

## The attempt at a shared cursor

A prototype sent restored events under a feed id that it derived from the backup and the consumer's origins, at their positions in the source.
All restores of that backup thus shared one cursor in the sink, and none moved the source's. The restored consumer's own cursor then passed them with an empty batch.
It ran on real processes, with the queue:

| Case | Prototype | Without it |
|---|---|---|
| `second_restore_repeats_events.py` | 10 events of 10 writes | 20 |
| Two clusters with 2 and 5 shards deliver a backup of 3 shards at once | 100 of 100, each once | Not run |
| One restore; the queue loses its data directly after the first events | 100 of 100 | 100 of 100 |
| One restore; the queue loses its data directly before the consumer's own cursor moves | **0 of 100, `running` without lag** | 100 of 100 |

It was dropped, because it trades a repetition with the same `event_id` for a silent skip, even in a first restore. The events and the cursor that releases them
move in two requests, and the protocol has no step that is atomic over two cursors. A marker cursor has the same window. One cursor for everything would not work either:
each restore gives its own new writes the positions that another may have passed.

A later comparison of both cursors could turn that skip into a failed consumer, where the sink is now refilled; it was not built. None of this helps a pull
client, whose cursor has positions in a log that the second restore does not know.

## Outcome

A second restore now finds a marker in the sink, and waits for the operator. The marker is stored *before* the first event, which closes the window that
ruled out a marker after the last. See [unverified-cursors.md](../unverified-cursors.md).
