# Starting a consumer with a snapshot, or at a time

## Problem

A new consumer could get the existing documents only through a rollover, which rebuilt the search index and sent
copies to every consumer of that origin. A trial migration was blocked by that. All figures below are from a busy
shared machine (32 cores, load average 50 to 105). Options without a number were rejected on paper.

## Snapshot

| Option | Verdict |
|---|---|
| Serve a pinned store snapshot, then the log from its sequence number | Logs nothing. But the pinned state is on one replica, so a failover, restart, move or split starts again and repeats documents. The log is held for the whole time. |
| Scan the live store outside the log, with the scanned hash in the cursor | Logs nothing, and resumes. But every sink needs a new cursor protocol, and the same cursor no longer yields the same events, on which the argument about deposed leaders rests. |
| Log copies as a rollover does, and deliver all edits | An edit can precede a copy that already contains it. That is an overlap. |
| The same, but hide a document's edits until the scan passes it | No overlap, but writes after the 200 are missing, which breaks P2. The filter would need the scan's position at every sequence number. |
| Log copies, and copy a document just before its first change | Chosen. |

The last one needs no set of copied ids, because a stored document already has the sequence number of its last change.
Sinks, cursors and the relay did not change. The price is that each document passes through three logs once.

It shares `DocumentPage`, `HousekeepingEvaluator` and the pacer with the copy jobs, but is not a `CopyJob` or a task. A reshard
waits for copy jobs, which run one after another, so a sink that is down would block both. Its progress is part of the
consumer's position instead, which splits inherit and a deletion removes. A copy before a change lists its recipients, or
one edit of a 4 MiB document could log 128 copies.

There is no marker at the end. A child whose half was already scanned would never log one, so a consumer could not count them.

### What holds the scan back

Reads could open the window, so that a reader need not commit. But only a commit releases the log, so the disk would
have no bound. The window follows acknowledgements, and `feed tail` without `--commit` fails at a full one.

That command hung in the first trial. The status recomputed whether the window was full, from the same estimate of the log's size as the
scan. But the two searches for the acknowledged position ended at different entries without events, so the scan waited while the
status said `scanning`. The status now reports the scan's own decision.

### Cost for writes

Three nodes planned for three cores each, 6 shards, 2 million documents of 500 bytes, a queue, and 8 closed-loop writers with pauses of
10 ms. Each snapshot followed 15 s without one.

| Steps | Duration | Edit p50, without and with | Edit p99, without and with | Peak log held, all shards |
|---|---|---|---|---|
| 256 documents, back to back | 53, 37, 30 s | 16 and 36, 13 and 23, 6 and 19 ms | 42 and 148, 40 and 108, 20 and 78 ms | 39 MiB |
| 64 KiB, then a pause of twice the commit latency | 77, 60, 45 s | 10 and 12, 8 and 9, 5 and 8 ms | 28 and 63, 22 and 52, 17 and 26 ms | 21 MiB |

The first guess was that a rate limit per node suffices. It was not reached, and nearly every write waited behind a step. The second
row is the current code. Its two changes were not measured separately, and the load average was lower (about 60, not 90).
No structure grows with the size of the index, but 25 million listings per node were not run.

### Trial

On that cluster, a queue consumer and `feed tail --commit` took snapshots during 46,121 writes and deletes. The leader of two shards
was killed at 26%, and the index split to 12 shards from 45% on. Both mirrors ended with the index's 1,987,758 documents. No copy
followed another event of its document, each edit's `before` equalled the mirror, and no acknowledged edit was missing. A third
consumer got only client events.

### Planted bugs

Each failed `SNAPSHOT_PRECEDES_EDITS_EXACTLY`.

| Planted bug | Seeds failed |
|---|---|
| A client's write logs no copy | 21 of 42 |
| A write copies a document that the scan has passed | 16 of 60 |
| Expiry logs no copy | 3 of 60 |
| A split restarts the scan | 1 of 60 |
| `caught_up` ignores the scan | 12 of 60 |

## A time

| Option | Verdict |
|---|---|
| Start at the floor, and filter by timestamp | After a clock goes back, it drops an edit between two delivered ones. |
| Binary search on the timestamps of entries | Written first. One leader whose clock is behind makes it skip correct events. It also refuses an idle shard that has trimmed only entries without events. |
| Linear search | Exact, but reads as much log as the slowest consumer holds. |
| Each entry carries the highest timestamp of all earlier events | Chosen. It never falls, so the binary search is exact, and the oldest entry shows whether a required event is trimmed. It takes 6 bytes per entry. |

A leader whose clock is ahead raises that value until real time has passed it. Starts are then too early, or refused, but skip nothing.
Entries of 0.1.0 have only their own timestamp.

The coordinator validates the time before it creates the consumer, so that a 410 changes nothing. Holding the history in between would
need a lease. Instead a shard that trims meanwhile puts the consumer below its floor, where delivery already fails.

## Simulator failures

The first long run failed 11 of about 53,000 seeds, from two causes.

### One window per second

Eight seeds (672, 2374, 12474, 19616, 25311, 35497, 36417, 52135) failed `PROGRESS_AFTER_HEALING`. The status said
`waiting_for_consumer`, which suggested a deadlock. But in the seven that were traced, the scan advanced steadily, at 1 to 3 documents a
second through a small window, and three minutes were not enough.

The sink was idle. Only a logged acknowledgement opens the window, and a publisher logged one per second. The scan then took up to 250 ms to
notice it. So any snapshot was limited to one window per shard and second, whatever its sink could take.

| Option | Verdict |
|---|---|
| Larger windows or timeouts in the simulator | Hides the limit. |
| Open the window by the sink's position in memory | Needs a second path from the publisher to the shard, and that position releases no log. |
| Acknowledge at once only while the scan is suspended | A response that precedes the suspension would still wait for the tick. |
| Acknowledge each response while the scan runs | Chosen. A shard has one such command in flight per consumer. |

The scan now checks a full window again after 10 ms, doubling up to 250 ms. In `fullWindowOpensAsSoonAsTheSinkHasItsEvents`, ten virtual
seconds delivered 10 of 120 documents before, and deliver all now. The cost for writes above was not measured again.

### A deleted consumer

Seeds 2632, 6562 and 9651 failed `P5_NO_SKIPPED_EVENTS` without a skipped event. The simulated operator had deleted a failed consumer, and the
checker still required its later events. [The proof](test-changes.md#consumers-whose-start-time-was-trimmed) is with the change.

### Still open: slow snapshots of pull consumers

[J23](bugs/J23-pull-snapshot-starves.md) has since changed the window, as in the last option below.

At bba20c6c, five of seeds 1 to 100,000 fail `PROGRESS_AFTER_HEALING`: 53686, 61043, 81256, 85744 and 89250. In each, a pull consumer's
snapshot is unfinished after three minutes, with 63 to 99% of the hash space scanned. Its oldest uncommitted event is 0.6 to 3.4 s old, so the
scan still advances. A failed seed ends before the final comparison of its feeds.

None was traced. By the code, a pull consumer gets one window per commit, and a small window holds few of its copies, for two reasons:

- A step is 1/256 of the window, so each entry has a single document and its own progress record.
- The window counts the whole log, with client edits and the other consumers' copies and acknowledgements.

| Option | Verdict |
|---|---|
| A longer timeout, or more frequent commits in the simulator | It loosens the test. |
| Steps of 64 KiB, or the whole window if that is less | It changes nothing at the default. But most simulated indices would be copied in one step, so no fault would fall inside a scan. |
| Count only the consumer's own copies in its window | Not built. It looks right, because a busy shard would no longer slow a snapshot. A new leader must recover that count. |
