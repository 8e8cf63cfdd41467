# Loading one shard with several cores

## Problem

A load of 25 million listings took 457 s against OpenSearch's 280. [An earlier attempt](write-path.md#load) had found the shard's event
loop saturated. In a new profile of four shards on a busy shared 32-core machine, the four loops used 3.6 cores while 9 were idle.

| Stage | Share of 141 µs per listing |
|---|---|
| Loop: reads of the absent document and outcome | 12% |
| Loop: parsing and validation | 3% |
| Loop: encoding, apply and the rest | 11% |
| Lucene: inversion and flush 35, merges 13 | 48% |
| RocksDB flush and compaction | 9% |
| Collector | 8% |

## Options

| Option | Verdict |
|---|---|
| Keep parsed trees for the loop | A tree can be 25 times its text, and would need a node-wide budget. The worker validates too, and keeps only bytes. |
| Tell each outstanding chunk about every changed key | Eight set insertions per change. The leader instead keeps its map of pending values for longer. |
| Skip the outcome of a generated key if the document is absent | A delayed duplicate could succeed after its first attempt had answered with a failure. |
| Add created documents to Lucene without deleting their id | The delete queue and the look-ups were 2 to 4% of a load of 2 million random ids. But a row that a leader's store has lost would become a duplicate hit on every replica. Not built. |

## Design

A request with 64 documents for one shard is cut into chunks of 256. Workers read up to eight chunks ahead, each from a store snapshot, and
evaluate each document's first mutation. The loop still decides everything, in the same order:

- A value that an entry has changed since the snapshot comes from `LeaderLog`, which keeps up to 4 MiB of applied entries for that. Beyond
  that it ignores the prefetched values.
- A prefetched put counts only for the same previous document and the same mappings. Failures, new fields and long texts are left to the loop.

`PrefetchTest` fails without the check of the snapshot's age, the document, the mappings or the long text. A third of the simulator's seeds
prefetch every request.

The indexer was the next limit: it caused all of 4,000 counted pauses of the write queue. Its thread count followed the size of one batch,
which the backlog limit bounds. But segments are written per refresh, so the count now also follows the size of the last flush.

## Each change

Listings/s for one shard and 2 million listings, on three 8-core virtual machines that also ran the generator. One run each, in rotating order.

| Build | Machine 1 | 2 | 3 | Cores of the loop |
|---|---|---|---|---|
| Before | 31,253 | 27,399 | 28,182 | 0.89 to 0.95 |
| Prefetch | 43,002 | 33,052 | 32,014 | 0.49 to 0.65 |

CPU per listing went from 160, 157 and 160 µs to 137, 193 and 173. The sustained thread count took 5 million listings in four shards from 49 s
to 40, in one run each on the busy shared machine.

With both, and [small memtables](small-memtables.md), `bench slice --rounds 0 --listings 5000000` on an idle 32-core machine, alternately:

| | Round 1 | 2 | 3 |
|---|---|---|---|
| Before | 129,645 | 128,660 | 132,415 |
| After | 167,107 | 171,397 | 159,990 |
| OpenSearch, without an index sort | 141,107 | 185,874 | 169,216 |

**The goal of twice OpenSearch's rate is missed.** Half of a load's CPU is Lucene, which both run. A load of 25 million was not repeated.
