# Queue storage

## Problem

The queue must append events and move a cursor in one durable step, hold 18 million events and more
with a flat heap, and restart quickly after `kill -9`. If it gets this wrong, no check of the cluster
that reads the queue means anything.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| RocksDB, with events and cursor in one batch | Every event would be written to a log and a table, and rewritten by compaction, although the data is append-only and read in order. |
| One frame per append | A reader of ten events would read and checksum 2 MiB. |
| Segment files with a cursor snapshot each | Needed only for retention, which the queue does not have. It adds rollover and more crash states. |
| One log of 64 KiB frames that end in a commit record, and a derived index on disk | Chosen. The checkpoint is a commit that lists all cursors, so there is no third file and no rename. |

## What the crash analysis changed

- **Recovery must fsync.** After `kill -9`, a complete append may sit in the page cache without having
  been synced. Recovery reads it as valid and reports its cursor, the cluster trims, and a later power
  loss takes it away.
- **A refusal must be durable too.** Within a group commit, a request may be refused because of a
  cursor that an earlier request of the same group moved. All answers wait for the group's fsync.
- **A torn tail looks like damage.** Truncating at the first bad checksum keeps events and cursor
  consistent, but gives offsets that readers have seen to other events. The index header now records
  the synced length after each fsync, without a sync of its own; damage below it refuses the start.
- The first draft treated a missing index as "synced length 0". The error message for a bad read
  suggests deleting the index, so following it with a damaged log would have silently truncated the
  log. Without a header, the whole log now counts as synced.
- The first draft removed a failed append before the next one. A kill in between would leave pages
  that the kernel marks clean after a failed fsync. It is now truncated at once.

## Checking the tests

`TopicLogTest` runs 200 seeds of kills, power losses and failed writes on an in-memory file, and 7
scripted cases. Each planted bug failed it:

| Planted bug | Failed, of 207 |
|---|---|
| No fsync of an append | 199 |
| No fsync at recovery | 11 |
| No fsync of the index at a checkpoint | 19 |

## Measurements

One run each, on a shared 32-core virtual machine at a load average of 13 to 19. docs/performance.md
has the commands.

| Load | Result |
|---|---|
| 21 million events of 105 bytes, 3 publishers | 12.5 s, 176 MB/s; live heap 6.5 MiB; start after `kill -9` in 0.66 s, against 0.57 s when empty |
| 4.95 million events of 606 bytes, 3 publishers | 16.0 s, 188 MB/s |
| Requests of 6 events, 1 publisher | 358 requests/s |
| Requests of 6 events, 48 publishers | 5,400 requests/s; 9.6 requests per fsync, from the number of index entries |
| `dd bs=4M oflag=dsync` and `bs=4k`, a minute later | 389 MB/s and 2,300 writes/s |

Large appends reach about half of what the disk gave `dd`, and the rate in bytes does not depend on
the event size. One thread encodes, writes and syncs a topic in turn, so overlapping the next group's
encoding with the fsync is the first thing to try. It has not been tried or profiled.
