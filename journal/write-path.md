# The cost of an edit

## Problem

A bulk edit cost 295 µs of CPU over three nodes, against a goal of 200; a single edit 869, against 420; and a load ran
at half of OpenSearch's rate.

All figures here are from shared machines, whose speed varied by 25% between runs, and each is one run unless it lists
several. Variants therefore ran at the same time where possible, and shares come from async-profiler. The programs
for single components were throwaway. [performance.md](../docs/performance.md) has the figures from an idle machine.

## Where it went

`bench edits`, bulk phase, 12 cores, 394 µs per edit:

| Stage | Share | Runs on |
|---|---|---|
| Lucene: merges 18, flush 14, inversion 11, parsing and decoding 4 | 48% | every replica |
| RocksDB: memtable 8, flush and compaction 9 | 17% | every replica |
| Feeds | 7% | the leader |
| RocksDB reads of the document and the key | 5% | the leader |
| JIT compiler | 4% | |
| Log writes and fsync | 4% | every replica |
| Transport | 4% | |
| Merging and validating JSON | 2% | the leader |
| HTTP and the coordinator | 2.5% | one node |

The hardware is far away: copying the kilobyte that an edit logs takes about a microsecond. The practical floor is that of the two
libraries, called from a bare loop: about 42 µs for Lucene and 25 for RocksDB per edit and replica on these machines, or 200 µs for three
replicas before any request, log or feed. Both spend it on cache misses, in Lucene's term hash and RocksDB's skip list.

**Wrong guesses.** Decoding each entry again at apply and in the indexer, and the repeated JSON trees, looked like the
waste. Together they are about 5%. Analysis is 1.4%. The garbage collector is 1%.

**Single edits** have a flat profile, and at first largely measure the compiler: it took 34% of the nodes' CPU about 70 s after
their start and 11% after 90 s, on 12 cores. With three nodes on 8 cores it never caught up.

## Lucene

One shard of 125,000 listings; thread CPU in µs per edit, with merges on the same thread. Rows in one group ran at the same time.

| Edits per refresh | Variant | Index | Flush | Merge | Segments | Deleted |
|---|---|---|---|---|---|---|
| 9,000 | Batches of 1,400 edits (1 MiB), twice | 17.2, 17.4 | 11.9, 12.2 | 15.0, 16.1 | 5.3 | 14% |
| | One batch per refresh (**kept**) | 13.9 | 11.8 | 10.8 | 5.6 | 14% |
| | 50% deletions allowed | 16.2 | 11.3 | 14.8 | 6.1 | 18% |
| | A floor of 2 MB, not 16 | 17.4 | 12.6 | 15.1 | 5.9 | 15% |
| | Both | 17.7 | 12.7 | 11.0 | 7.7 | 26% |
| | No compound files | 17.9 | 11.8 | 15.1 | 5.3 | 14% |
| | Small segments on the heap | 17.4 | 11.8 | 16.3 | 5.3 | 14% |
| | Parallel collector; huge pages; compact headers | 17.0; 18.4; 18.5 | 12.6; 12.7; 12.8 | 15.3; 15.7; 16.8 | 5.3 | 14% |
| 4,000 | Lucene's merge policy | 13.0 | 13.9 | 20.5 | 6.0 | 13% |
| | `SizedMergePolicy` (**kept**) | 13.8 | 14.9 | 13.2 | 8.3 | 24% |
| | Price and status as doc-value updates | 5.3 | 35.7 | 7.8 | 9.0 | 17% |
| | A follower that adds the leader's flushed segments | 3.6 | 0.9 | 13.8 | 7.3 | 24% |

- **Batches.** A batch of 4 MiB, with the smaller log records below, covers a refresh. 57% of edits are indexed, not 67%.
- **Merges.** Neither threshold helps alone: the floor and the deletion limit each force the rewrite of a small index. Both now
  scale with its size, so a large shard keeps Lucene's limit of 20%. Its effect on a large shard was not measured alone.
- **Doc-value updates** gain nothing. Every refresh rewrites the whole column of each touched segment, and sequence number,
  version and checksum change too.
- **Shipping segments** would save 23 µs on each follower, about a sixth of a bulk edit, before the cost of sending them. It is
  the largest remaining gain, and is not built: followers would have to refresh at the leader's log indexes, and their
  indices would stop being independent witnesses for [repair](wrong-values.md).
- **Small segments on the heap** show nothing above, and had [failed before](indexing-from-the-log.md). But in a cluster, creating
  files was 4% of all CPU (ext4 searching for an inode). In two simultaneous one-node runs, the indexing threads' kernel time
  was 18 µs per single edit without the cache and 5 with it, and 10 and 2 in bulk; the other changes of this section were in
  that build too. Two things were wrong at first. Five stored-field files per segment bypassed the cache, for 3% of a single
  edit, although nothing is stored; the codec now writes none. And Lucene's limit per index forgets a file at a commit, while
  readers still hold its memory; the budget is now per node, and lasts until a segment is deleted.

## RocksDB

A million documents and four million edits; µs per edit and replica, with reads for one edit in three.

| Variant | Reads | Writes | Background | Verdict |
|---|---|---|---|---|
| As it was | 7.9 | 11.5 | 9.3 | |
| Whole filters and indexes, not partitions | 5.1 | 10.7 | 8.4 | **Kept**, for caches of 512 MiB or more |
| Clock cache | 7.3 | 11.0 | 8.6 | Within the noise |
| `multiGet` of 24 keys | 7.2 | 10.8 | 8.8 | Within the noise |
| 4 KB blocks with a hash index | 7.6 | 11.2 | 9.9 | No gain, 8% more disk |
| Memtables of 32 MiB, not 128 | 9.5 | 8.3 | 16.9 | Worse |
| Huge pages for `malloc` | 8.0 | 12.0 | 9.0 | No gain |
| Eight level-0 files | 8.3 | 11.4 | 8.4 | Within the noise |
| Compression only in the last level | 8.0 | 11.9 | 7.9 | 18% more disk |
| No compression, mapped files | 6.8 | 9.9 | 6.1 | 69% more disk |
| Universal compaction | 8.2 | 11.4 | 7.2 | 2% of an edit, but a full compaction needs the space twice |

With whole filters, ten million edits cost 27.2 µs each against 24.2 for four million. A hundred million keys were not tried.

## Log

- The before image is logged as its difference from the new source. A price change then logs the document once, not twice.
  Its effect on CPU was not measured alone; the log and replication traffic were 6% of an edit.
- A checkpoint wrote each segment in one burst. In a model with an 8 KB fsync every 2 ms, syncing after each MiB cut that fsync's
  p99 from 7.1, 8.5 and 10.6 ms to 4.1, 3.7 and 3.9 on an idle disk, and made the checkpoint 1.4 times as long. On a busy disk it
  made no difference. Kept.
- At least 2 ms between two fsyncs (`experiments/minimum-sync-interval.patch`), on two clusters at the same time: the log thread
  fell from 151 to 102 µs per edit with 32 requests in flight, and stayed at 28 with 512. At a production node's rate that is
  a few hundredths of a core, for up to 2 ms on every write. Rejected.

## Load

A shard had one indexing thread, so four shards used four cores. Large batches are now shared among threads, which also flush
their segments in parallel; small ones are not, because each thread adds a segment.

| One shard, 3 million listings, 8 cores | Listings/s | Cores of the event loop | Cores of indexing |
|---|---|---|---|
| Before | 15,994 | 0.97 | 0.93 |
| Parallel batches | 24,847 | 0.97 | 1.22 |
| And whole filters, with the codec | 23,701 | 0.93 | 1.55 |

The guess that indexing alone limited the load was wrong: the shard's event loop was saturated in all three runs. The runs were
not simultaneous, so the rates mostly show the host's speed, and no gain is proven. Indexing does now exceed one core, and the
loop's work fell from 1.04 to 0.60 times that of indexing. It reads two absent keys (28%), parses (9%) and inserts two keys (44%)
for each listing. Twice OpenSearch's rate needs those off the loop, which is not built.

## Collector

Young pauses mostly take 8 to 15 ms every one or two seconds on one node. `-XX:GCTimeRatio=199` with huge pages tripled the resident
memory, for a bulk p99 of 63 ms against 69. ZGC had 45 ms, but its single-edit phases collapsed, in a run in which the host was
also slow; that was not examined. The flags are unchanged.

## One hot listing

64 connections updating one document on three nodes, with keys and no sinks, reached 12,500, 15,200, 15,600 and 16,000 edits/s in
four rounds after a cold one, at a p99 of 10 to 16 ms. The final version equalled the number of acknowledgements.
