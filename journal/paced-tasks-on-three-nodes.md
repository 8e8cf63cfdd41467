# A warm rollover, a low priority for paced work, and overlapping splits

## Problem

[On six nodes](availability-at-full-size.md), a rollover's switch shed 27% of the searches for 12 s, the first splits of a reshard shed 3,792,
the reshard waited for its slowest node at every step, and a repair's first window had 2.1 times the quiet p99. The changes to shedding are in
[search-admission.md](search-admission.md#a-limit-that-does-not-oscillate).

## Method

Three 8-core virtual machines on busy shared hosts, with 14 GiB heaps, each hold 25 million listings in 4 shards. A fourth runs the queue of four
push consumers, and sends 1,875 keyed edits and 8,500 searches a second in an open loop. It does not check search answers. Saturation is 17,000 to
20,000 searches/s. The hosts withheld up to 1.1 cores from a node, and the slowest node changed during the runs. Each event ran once. Figures are
the p99 of top-k searches in windows of 10 s.

## Priority

A repair beside the merges of the load, at 8,000 searches/s, with the priority of those threads changed from outside:

| Priority | Their cores per node | Search p99, ms | Edit p99, ms |
|---|---|---|---|
| Normal | 0.3–1.3 | 59, 36, 44, 33 | 61, 59, 65, 51 |
| Nice 10 | 0.6–1.7 | 38, 38 | 53, 56 |
| `SCHED_IDLE` | 1.2–1.9 | 27, 28, 40 | 42, 48, 59 |
| Normal again | 0.9–2.0 | 51, 42 | 75, 75 |

That is a small sample, in favour of a low priority. Paced work now runs at nice 10. `SCHED_IDLE` looked better, but a merge that holds the index
writer's lock would get almost no time on a saturated node. An unprivileged thread cannot raise its priority again, so paced steps have their own threads.

A repair then took 157 s, with no failure. Its worst windows were the first and third, at 44 ms against a quiet 23. Edits reached 59 against 36 ms.
Its check of file checksums is still not paced.

## Rollover

The new generation was warmed like a merged segment, which leaves small values to the first search. That suits one segment, and not all of them at once.
Both generations together also need about 6.5 GB, and the limit was 5.3.

| Option | Verdict |
|---|---|
| Run copies of live searches on the new generation | Costs what the searches cost, for as long as the slowest replica builds. Not built. |
| Switch replicas one at a time | A search must read one generation. Not built. |
| Load every cached entry, in paced steps of 100 ms, and allow another 15% of the heap until the old generation closes | Chosen. That memory is taken from no other budget. |

| Part | Took | Failed | Slowest write | Quiet p99: search, edit | Median window | Worst window | Beyond 2× |
|---|---|---|---|---|---|---|---|
| To 34% | 568 s | 0 | 189 ms | 26, 36 ms | 46, 61 ms | 412, 105 ms | 19 and 12 of 58 |
| To 86%, at 2,000 searches/s to save time | 420 s | Not evaluated | | | | | |
| From 20 s after the load returned until 100 s after the switch | 330 s | 0 | 208 ms | 27, 38 ms | 33, 46 ms | 134, 82 ms | 1 and 4 of 33 |

The 134 ms are the window of the switch. Resident data peaked at 7.3 GB, and was back at 3.0 to 3.3 within 20 s of the switch. The cause of the 412 ms is unknown.
The other misses are the pacer's equilibrium: it keeps one core while up to 30% of the queries wait, and the collector's pauses rise from 0.7% of the time to 2%.
At full load, the slowest node would have needed over half an hour.

**Waiting for merges did nothing.** A built shard had about ten equal segments, which the merge policy accepts. It merged them only once refreshes had added
more, so the slowest node switched with two shards unmerged, and half of its queries waited in that window, against 11 and 22% on the others. The generation
is now merged fully before it is warmed.

**A second switch, with that change and 8 shards, shed 1,359 searches within 4 s**, all at the slowest node. That generation was built without load, which
returned 300 s before the switch. The window had a p99 of 740 ms, against 36 afterwards; edits reached 87 against 44 ms. Query phases cost at most a tenth more at the
switch, and then less. But store reads rose from 9,000 to between 20,000 and 27,000 a second on each node: the fetch cache is keyed by a document's address in its
segment, so a switch empties it. A key of id and sequence number would survive switches, splits and merges. It is not built.

## Reshard

A shard now splits once one of its nodes has nothing to clean up, unless another is more than one shard behind.

A reshard from 4 to 8 shards took 718 s under load, in processes that had already served an overload and a repair. No request failed, and the slowest write
took 279 ms. The windows of the four splits had 339, 501, 279 and 91 ms, and the median window 44, against a quiet 23. Of 72 windows, 34 exceeded twice that, and
9 did for edits (at worst 141 against 36 ms). Profilers ran on two nodes from 180 s on, which may have worsened those figures.

**The spike is not only the compiler's**, as [shared-segments.md](shared-segments.md#the-first-split-of-a-process) concluded: the second split was worse than the
first. Profiles of the third, in steps of 3 s, show what one node adds: 1.1 cores of RocksDB compaction, which is neither paced nor at a low priority, 0.6 of
merges, 0.17 of store reads because the children miss the fetch and block caches, and at most 0.1 of the compiler. Nothing was changed for it. RocksDB's own
call for a low priority sets nice 19, which could stall writes under a bulk load, and needs its own measurement.

Overlapping helps only while the slowest node changes. Here one node lost 0.5 to 1.1 cores to its host and merged with 0.3, while another was finished and had three idle
cores. All three still ran equal numbers of queries, because a coordinator avoids only a node that is far slower than the median. Moving searches by queue length is the next thing to try.
