# Aligned write batches, and cheaper verification

## Problem

A single edit should cost 1 ms of CPU with three replicas and four feeds. Two [fixes](cost-of-correctness-fixes.md) had made it more expensive, and neither
had been timed alone. **The goal is still missed:** small shards on loopback went from 1.31–1.41 ms to 1.21–1.27.

## Method

`experiments/edit-cpu.py churn` ran one temporary build with switches. The variants ran at the same time on disjoint cores of a 32-core AMD EPYC
virtual machine, so they shared its disk. Each had three nodes, four push consumers and synthetic listings, and every run checked its answers and feeds.
There were three rounds. Figures are µs per edit over all nodes, without the JIT compiler, which still took 0.3 to 1.4 cores.
A phase lasted 7 s, so a merge or compaction moves a total by 100 µs or more. Trust the columns of single threads more than the totals.

## Single edits

`--shards 4 --listings 100000 --edit-rate 1875 --bulk-size 1 --search-rate 1 --warmup 50s --duration 7s`, on 6 cores; the second phase.
Each row adds to the one above.

| Variant | Total | Log | Raft transport | Loops | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Before | 1,314; 1,406; 1,324 | 127; 119; 123 | 122; 125; 118 | 354; 355; 332 | 8.3; 9.0; 8.1 | 27; 27; 24 |
| New `VerifyingInput` (**kept**) | 1,318; 1,423; 1,340 | 117; 116; 125 | 119; 123; 123 | 347; 353; 357 | 9.0; 9.0; 8.4 | 42; 23; 23 |
| Aligned batches (**kept**) | 1,209; 1,266; 1,209 | 94; 84; 88 | 111; 103; 104 | 340; 334; 325 | 10.0; 10.8; 9.5 | 28; 24; 19 |
| Always 10 ms | 1,359; 1,212; 1,222 | 87; 82; 82 | 108; 98; 99 | 354; 323; 317 | 12.0; 10.4; 10.2 | 29; 21; 20 |
| One replication loop, not four | 1,298; 1,218; 1,053 | 80; 75; 70 | 90; 85; 82 | 290; 285; 251 | 12.8; 11.9; 10.2 | 40; 31; 22 |

Each shard used to time its batches from its previous one, so a node with four replicas synced four times per interval. Batches now start at
multiples of the interval on the wall clock, and the appends of different leaders reach a node together.

- The log and the Raft transport saved 31 to 56 µs in every round. In the first, colder phase they saved as much, but the totals did not:
  1,364, 1,433 and 1,387 became 1,403, 1,467 and 1,520, with more merges in those windows.
- The median latency rose by 1 to 2 ms, probably because three nodes on six cores now work at the same moment.
- All nodes had one clock. Machines whose clocks differ by more than an fsync keep only the gain between the shards that one node leads. That was not measured.
- A fixed interval gains nothing more here, and would slow fast disks. One loop saves 60 to 95 µs, but limits a node's bulks to one core.
  To repeat them, change `WriteBatcher.MIN_INTERVAL_NANOS` or `ReplicationSettings.createDefault`.

## The two fixes, each alone

`--shards 2 --listings 300000 --edit-rate 8000 --bulk-size 100 --search-rate 1 --warmup 15s --duration 7s`, on 8 cores. Ranges are over both phases of all rounds.

| Variant | Loops | Indexing threads | Total | Load, listings/s |
|---|---|---|---|---|
| Before | 96–107 | 94–109 | 316–514 | 8,146; 9,957; 11,116 |
| New `VerifyingInput` (**kept**) | 95–104 | 89–109 | 326–553 | 8,389; 9,910; 11,007 |
| Files not verified | 95–104 | 90–112 | 324–507 | 8,789; 10,247; 11,606 |
| New input, and an update's base not verified | 76–83 | 91–112 | 354–455 | 8,672; 10,000; 11,143 |

**Verifying the base of an update costs 20 µs per edit**, a fifth of the loop's work in bulks. It stays: a checksum in the value would not detect a stale value.

**Verifying files cost a load 3 to 7%.** In a profile of a load, 6.4% of the samples verified norms: a flush or merge reads one for every posting, at random.
Those now come from a copy on the heap that is verified once. The old input also refilled at unaligned offsets, and so verified each block twice.
These short runs show **no gain beyond their noise** from either change. The guess that larger segments gain more was not tested.

## Not built

| Candidate | Evidence |
|---|---|
| Direct I/O for the write-ahead log | A 4 KiB write and sync took 74, 72 and 82 µs of CPU; with `O_DIRECT` 60, 64 and 56. That is under 1% of an edit. |
| Preallocating the log in 4 KiB writes, for smaller pages in the cache | 65, 63 and 65 µs. |
| Fewer hand-offs in the feed | All three of its thread groups take 90 µs. |

The profile of single edits is flat: Lucene with its merges 25%, loops 23%, HTTP threads 18%, transport 13%, feeds 8%, the log 7%.
The one large item is that three replicas each index and merge.

With 50 push consumers, 12 shards and 200 edits/s, one profile on four busy cores had a third of its samples in the feed's threads, mostly the fixed cost of
each sink request. About 5% were in `FeedState.findConsumer`'s callers and `FencedSinkClient`, which scan all consumers for each one. That was not changed.
