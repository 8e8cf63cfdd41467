# The background cost of an edit

## Problem

After [batching](edit-batching.md), an edit at the production rate cost 2.1 to 2.4 ms of CPU against a goal of 1, and only its request path
had been profiled. The guess was that merges, flushes and compactions hid a large gain. **They do not, and the goal is still missed.**

Three 8-core virtual machines on busy shared hosts held 25 million synthetic listings in 4 shards × 3. They got 1,875 keyed single edits/s,
with four push consumers.

## Profile

| Stage | Production rate | Saturated bulks, 500,000 listings |
|---|---|---|
| Replication loops | 25% | 34% |
| HTTP and both kinds of transport | 32% | 10% |
| Log | 9% | 5% |
| Lucene inversion and flush | 8%, of which deletes by id are 1 | 28% |
| Small merges | 7% | 11% |
| RocksDB flush and compaction | 7% | 6% |
| Feeds | 3% | 3% |

The rest of the first column is up to 200 searches/s and the compiler. In two other profiles, preloading resident data for merged segments was under 2%.
These shares bound three designs, none of which was built:

| Design | Production rate | Bulks |
|---|---|---|
| Indexing and merging once, and shipping segments: two thirds of Lucene | 10% | 26% |
| Price and status without reindexing: 70% of Lucene, before [its own cost](write-path.md#lucene) | 11% | 27% |
| No wake-ups or hand-offs; none is over 2% | 15% | |

## Large merges after a load

For 75 minutes after the load, merges were a quarter of the CPU in some profiles: 0.5 ms per edit. A load leaves a shard with a few large segments.
Once edits add small ones, the policy merges the large ones, until one of 900 MB remains; by then 11 of the 12 replicas had reached that.
Restarts every five minutes may have prolonged it. It happens once per load, but a benchmark charges it to the edits that follow. That is the
likely reason for the wide range of `slice`'s edit costs, which was not profiled itself.

## Merge policy

`experiments/SimulateMerges.java` ran 30,000 s of edits on one shard of 6.25 million listings. The alternative merges the smallest
segments once they hold a multiple of their largest; the multiple runs from the first number, for a flush, to the second.

| Policy | Mean segments | Merges/s | Bytes merged per edit |
|---|---|---|---|
| `SizedMergePolicy` (**kept**) | 8.6 | 0.13 | 1,613 |
| 2 to 2 | 7.9 | 0.35 | 1,502 |
| 3 to 2 | 8.8 | 0.27 | 1,424 |
| 5 to 1.5 | 10.0 | 0.19 | 1,300 |

At the same segment count it saves an eighth of the merges' bytes, or 1% of an edit, but creates twice as many merged segments for searches to load.

## Before and after

Without and with [small memtables](small-memtables.md) and [prefetching](bulk-prefetch.md), alternately, with a restart for each run. The saturated rows are
`bench edits --listings 300000 --warmup 15s --duration 10s`, which checked all answers. The hosts withheld up to two cores of a node.

| CPU µs per edit | Without | With |
|---|---|---|
| Saturated single edits | 678; 731; 453 | 449; 543; 481 |
| Saturated bulks | 221; 282; 252 | 282; 186; 187 |
| 1,875 single edits/s, for 88 s | 2,370; 2,170; 1,640 | 2,850; 2,000; 1,730 |

No row shows a gain beyond the noise. The last falls as the large merges end. Four further minutes took 1,750, 1,850, 1,760 and 1,860 µs, and a sink
then held exactly the 541,356 acknowledged edits.

Beside OpenSearch on an idle 32-core machine, alternately; each cell has single requests, then bulks:

| Round | Edits/s | CPU µs | OpenSearch's edits/s | CPU µs |
|---|---|---|---|---|
| 1 | 46,252; 90,446 | 459; 246 | 9,854; 33,127 | 2,182; 672 |
| 2 | 47,819; 92,470 | 436; 248 | 9,924; 33,105 | 2,082; 649 |
| 3 | 38,287; 99,876 | 525; 216 | 9,606; 33,784 | 2,224; 661 |

The [previous comparison](speed-comparison.md) preceded batching, which probably explains most of the gain for single requests. Three later runs of
the same commit took 815, 461 and 506 µs, and 370, 201 and 224 in bulk; in the first, the host withheld a quarter of the cores. They alternated with a
commit under Shenandoah, which took 494, 491 and 479, and 235, 260 and 217, with 41 to 44 GiB resident instead of 9 to 25.

## The throughput probe

A temporary build switched between three rules every 14 s, and the last 8 s of each window counted. Writes/s of clients that await each response:

| Clients | Shards | Never batch | Always batch | `ThroughputProbe` (**kept**) |
|---|---|---|---|---|
| 4 | 1 | 356; 357; 318 | 238; 200; 233; 261 | 251; 379; 336 |
| 32 | 8 | 3,571; 3,858; 1,831; 3,420 | 1,734; 1,886; 2,502 | 2,360; 2,524; 2,670 |

By the medians it recovers 83% of the loss on one shard, and 40% on eight, where each shard decides alone. A first attempt ran three groups of clients
at once. The probe beat unconditional batching in eight of its nine pairs of windows, but the unbatched rates varied up to threefold.

## 1.3 GB of log on an idle node

By the code, not by a measurement: the write-ahead log takes 256 MiB, the reserves 512 MiB, and each of four shards keeps 64 MiB for
`index.feed.retention_bytes` and up to a segment of 32 MiB more. That is 1.1 to 1.2 GB, and none of it grows with the catalog.

A later listing showed that this omits the start reserve. A node with a ring of 150 MiB had reserves of 300 and 225 MiB, beside 1 MiB of segments. The three files
always take 4.5 rings: half the heap, up to 1,152 MiB. They were not reduced, because the reserve must hold a flush of all memtables, which can be a quarter of the heap.
