# The log store: a ring, append-only segments and one record per change

## Problem

All groups on a node must share one fsync, keep up to 18 million events for a stopped consumer,
split in milliseconds, and recover from a crash at any point. The first plan was rotating WAL files,
a directory of segment files per group that is written at append time and truncated in place, and
a fork by hard links.

## Options

The alternatives were rejected by reasoning, not built. Only the chosen design was measured.

| Question | Rejected | Chosen |
|---|---|---|
| Suffix replacement | Truncating the file. The last manifest may describe the truncated bytes, and readers on other threads race with it. | Segments never change. A replacement starts a new one, and each segment supplies the entries up to the start of the next. |
| Fork | Hard links: sealing and syncing a segment, one link per file and child, directory syncs, and an intent record to make it atomic. | Segments are reference-counted in one directory. A fork is one WAL record and touches no file. |
| When entries reach segments | At append time, which puts a write per group on the commit path. | At the checkpoint, from memory. The price is heap up to the ring's size. |
| WAL files | Rotation needs headers, renames, and a free list. | One ring. Recovery looks for frame headers at every sector and orders them by sequence number, so no position is stored. |
| A batch larger than the free ring | Growing the file, which fails on a full disk. | The batch waits for a checkpoint, which makes it durable without a frame. |
| Finding an entry | An in-memory block index grows with history. | The block index is at the end of the file; a read costs one open and one extra read. The heap holds one object per segment. |
| Restart marker | A memory mapping, which needs its own simulated counterpart. | One positional write through `Disk` after each fsync. |

Live changes and recovery go through the same `GroupRegistry.apply`, so no second implementation of
truncation, trim or fork exists for replay.

## Torn tail or damage

A frame is written only after the previous one is synced. A valid header after an unreadable frame
therefore proves that acknowledged data is lost, and all groups are marked corrupt. For the last
frame only the restart marker can tell: behind the frame means a torn write, at the frame or absent
means suspect. This needs the invariant of one frame per fsync; pipelining two frames would break it.

Each start writes a manifest with a new random incarnation id, which retires all old frames at once.
A crash between that manifest and the new marker would make a good disk look old, so the manifest
also records the id that the marker held, but only if the disk was current.

## Measurements

`LogBenchmark`, one run each, on a shared machine (load average 11 of 32 cores). `dd` wrote
455 MB/s there, and a synchronous 2 KB overwrite took 0.16 ms.

| Groups | Entry bytes | In flight | Ring | Entries/s | p50 / p99 ms | Time overloaded |
|---|---|---|---|---|---|---|
| 4 | 1,500 | 1 | 128 MiB | 3,415 | 0.22 / 0.56 | 0% |
| 4 | 1,500 | 64 | 128 MiB | 116,800 | 0.40 / 3.27 | 0% |
| 4 | 1,500 | 1,024 | 128 MiB | 148,560 | 1.90 / 10.24 | 58% |
| 64 | 1,500 | 1,024 | 128 MiB | 132,121 | 2.29 / 9.64 | 60% |
| 256 | 1,500 | 1,024 | 128 MiB | 81,626 | 2.47 / 10.51 | 74% |
| 64 | 1,500 | 1,024 | 32 MiB | 95,895 | 3.20 / 9.13 | 63% |

Every entry is written twice, so 148,560 entries/s is 446 MB/s: the disk's bandwidth. More groups
or a smaller ring cost throughput, presumably because a checkpoint syncs one file per group, one
after another. Writing all files before syncing any, and compressing blocks, are untried.

With 200-byte entries in 8 groups, the live heap was 14 MiB at 2 million retained entries and
21 MiB at 18 million; it includes whatever the 32 MiB ring held at that moment. Restart took 130 and
115 ms, and the fork 5.1 and 4.5 ms. A "heap after restart" figure of 109 MiB for 256 groups was
dropped from the benchmark: the closed store was still reachable in the same process.

## Do the tests find bugs?

The crash tests passed on their first run, which proved nothing, so 14 bugs were planted in turn.

| Planted bug | Failing cases of 181 |
|---|---|
| No fsync of the ring; of a segment; of the segment directory | 159 each |
| No directory sync in an installation | 65 |
| The ring overwrites live frames | 6 |
| Frames of another incarnation are accepted | 2 |
| Segments are deleted before the trim is durable | 27 |
| Recovery deletes released segments before its checkpoint | 3 |
| No new segment after a truncation; after a fork | 146; 87 |
| A snapshot leaves its batch open | 128 |
| The marker's previous id is not accepted | 44 |
| Recovery does not sync the directory first | **0** |
| An installation does not sync its files | **0** |

The first survivor needs a kill between the manifest's rename and its directory sync, and then a
power loss early in recovery; 150 random seeds never hit that. The second survived because the
workload installed files that an export had already synced. Each now has its own test, which fails
with the bug planted. A run with 3,000 seeds of 12 crashes each found nothing in the real code.
