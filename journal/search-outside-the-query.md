# The cost of a search outside its query phase

## Problem

With a query phase of 100 to 300 µs, the rest must not cost more. It cost 411 µs: HTTP, parsing, routing, merging,
fetching 24 filtered sources, and rendering. The goal was 120 µs on one node, and 1 ms on a coordinator at a
fan-out of 16.

## Method

A throwaway closed-loop driver kept 32 connections busy with the benchmark's searches, with `request_cache=false`
and no edits. The figure is the node's CPU time per search, without the compiler threads, less
`cedarline_search_query_cpu_seconds_total`. The node had threads for 4 cores, on an 8-core virtual machine. The
small index has 2,000 listings, and its text clause is optional so that pages are nearly full. Each row shows
three windows of 3 s from one run, after 20 to 25 s of warm-up; only the last step was run twice, alternately.

## Roofline

By `perf`, the kernel takes about 45 µs here for one read, one write with loopback delivery, and two wake-ups.
Parsing 300 bytes and rendering 3 KB need about 10 µs each. Fetching has to be near memory latency: two cache
misses a hit, or 5 µs.

## Steps

| Change | µs per search |
|---|---|
| Start | 411, 411, 424 |
| Filter sources as bytes, without a tree | 327, 361, 320 |
| Call the local node directly; one timer for all requests; heap merge; rank each node once | 349, 305, 290 |
| (The new query executor was added; nothing here changed) | 305, 269, 298 |
| Fetch cache | 137, 129, 131 |
| (A later run of the same design) | 129, 124, 119; 129, 118, 116 |
| Copy sources into the response as bytes; keep the request's own bytes; no pattern for integers | 113, 99, 115; 115, 116, 110 |

The four changes in the third row were not measured apart. Together they removed the 40 µs of the transport
threads, but the gain is within this machine's noise.

## RocksDB is too slow to fetch from

Wrong guess: that `multiGet` and the block cache would be enough. Random gets of 4 million listings in one level,
with the files in the page cache and a block cache of 400 MiB, on a busy machine; CPU µs per document, one run:

| Table options | Files, MB | `get` | `multiGet` of 6 |
|---|---|---|---|
| 8 KiB LZ4 blocks, partitioned index and filter (the start) | 839 | 15.9 | 16.2 |
| Whole index and filter, outside the cache | 839 | 15.1 | 15.7 |
| The same, 4 KiB blocks | 894 | 13.4 | 14.5 |
| 1 KiB blocks | 1,094 | 11.5 | 13.3 |
| 2 KiB blocks, `HyperClockCache` | 981 | 11.1 | 14.1 |
| 2 KiB blocks, memory-mapped | 981 | 11.6 | 9.9 |
| 4 KiB blocks with a hash index, uncompressed, memory-mapped | 1,602 | 5.3 | 5.6 |

Even the last row is 127 µs for a page, for twice the disk and a `SIGBUS` on any read error. Only whole indexes
were kept, and only in a block cache of 512 MiB or more; they also help the write path. A first run showed 20
to 110 µs, because `SstFileWriter` had dropped its files from the page cache.

| Option | Verdict |
|---|---|
| Sources in Lucene doc values | About 10 GB more per production node, copied by every merge. Not built. |
| A cache in the store, keyed by id | Every write must invalidate it, in step with snapshots. Not built. |
| A cache keyed by segment, document number and filter | Chosen. A Lucene document is one version for ever, so nothing invalidates it. |

An entry holds the filtered source, about 120 bytes instead of 400, in off-heap rings that the collector never
visits. Two details were wrong at first:

- A fetch named its view by log index. Two views at one log index can number documents differently after a merge,
  so a view is now named by its reader. This was found by reading.
- A ring restarted empty when it grew, and all rings grow at the same time. Store reads rose from 4.0 to 7.1 a
  search in the middle of a run. Rings now keep their contents.

At 4 million listings, with the unchanged mix, in which a search has 12.3 hits on average:

| | Warm-up | Store reads per search | µs per search |
|---|---|---|---|
| Without the fetch cache | 30 s | All | 432, 410, 588 |
| With it, and all later steps; heap touched at the start | 70 s | 1.4, 1.4, 1.3 | 184, 197, 194 |

So the goal is met on the small index, and missed here. About 30 µs are the collector, which the query phase
feeds too, and most of the rest of the difference is the remaining store reads. The hit rate at 25 million
listings, and under edits and merges, was not measured.

## Fan-out 16

64 shards, searches sent to one node, which also serves its own shards. The figure is that node's CPU time
without its search threads.

| Set-up | Searches/s | µs per search |
|---|---|---|
| 16 processes without replicas on a shared 32-core machine; hits spread over the nodes | 1,623 to 2,047 | 756, 720, 719 |
| The same; benchmark searches, whose ties put over half of the hits on the coordinator | 1,288 to 1,465 | 869, 852, 828 |
| 48 processes on 8 cores, all but the coordinator without the optimising compiler | 213 to 219 | 1,448, 1,533, 1,521 |
| The same, twice the connections | 168 to 180 | 2,604, 2,601, 2,692 |

So the goal holds with 16 processes, and was not shown with 48. On 8 cores they are starved, and the coordinator
served too few searches to batch or to finish compiling. A third of the first 48-process profile was first-touch
page faults of its heap. The last row exposed [a flaw in hedging](slow-nodes.md), and was not repeated after the
fix. The transport already shares one flush among the requests that wait for a connection, so no batch message
was added.

## Not done

- Nodes still parse the request's JSON. That is about 12 µs each by the profile, and a binary form would be a
  second codec for the whole query language.
- Running the query on the HTTP thread would save two wake-ups, but one slow search would stall other connections.

## Collector

4 million listings, a 12 GiB heap, 4 collector threads, one run each:

| Collector | µs per search in its threads | Longest pause, with warm-up |
|---|---|---|
| G1, 50 ms goal | 40, 26, 34 | 129 ms |
| The same, with transparent huge pages | 42, 25, 32 | 296 ms |
| Parallel, with huge pages | 12, 15, 7 | 501 ms |

The parallel collector is cheaper, but its pauses exceed the election timeout of 300 ms. G1 stays.
