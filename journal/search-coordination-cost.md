# Shared plans, and cheaper messages

## Problem

At a fan-out of 16, [half of a search is not the query](search-parsed-form.md). That entry computes a roofline of 0.31 ms for this half, and the goal was 0.7 ms.
**The goal is missed.** At saturation on one machine it takes 0.8 to 1.1 ms, without the store reads, which add 0.5 ms on real machines.

## Profile

Sixteen saturated 4-core machines with 2 million listings each, one copy, result caches and edits; one run of the build before these changes. A search took 4.5 ms,
12 packets and 9.5 store reads. The shares are of the search, transport and HTTP threads of three nodes, and the last two also serve the edits.

| Part | Share |
|---|---|
| Query phases | 34% |
| RocksDB, at 53 µs a source | 11% |
| Socket calls and selectors | 11% |
| Decoding queries | 2.5% |
| Reading the threads' CPU clocks | 3.1% |
| Parking and waking threads | 3.3% |

The rest is many parts of 2% or less. Inside RocksDB, `pread` takes 14%, the index 10%, LZ4 10% and the filters 6%.

With one copy there is nothing to plan. On [16 local nodes](../experiments/SearchPathCpu.java) with three copies, **choosing replicas took 13% at saturation**.
While any node is 3 ms slow, a search [compared whole plans](search-load-control.md) to find its owner and again for its queries. Under a backlog it did so a third time for admission,
so even a refusal was expensive.

## Changes

| Change | Share of the local profile before | After |
|---|---|---|
| Searches that any replica may answer share a plan for 10 ms. A result's owner is chosen among the replicas of one shard. | 12.8% with three copies | Not profiled; the HTTP threads and the search loop went from 199–232 µs to 110–119 |
| A thread's CPU time is extrapolated for 50 µs after a reading | 2.2% | 1.1% |
| Codecs use arrays, not `ByteBuffer`, and responses share one array: encoding | 5.2% | 3.6% |
| The same: decoding responses | 1.9% | 1.6% |
| The channel gets a batch as one buffer: writes and flushes | 5.1% | 3.5% |
| Outstanding calls are listed without sorting | 1.4% | 1.0% |
| The merge compares hits directly | 1.6% | 1.4% |

Each share is from one profile, so the smaller differences may be noise. Two changes showed no gain alone: the fetch cache does fewer recorded lookups, and the timer of a
response batch counts from its first response.

## Result

Two processes of `SearchPathCpu.java`, for commits 11578722 and 96b453d0, took turns on four cores of a busy Xeon, in phases of 6 or 7 s. Each had its own 200,000 listings, and two
coordinators. The later commit also has other work. The figures are CPU µs per search outside the query phases, without the compiler and the collector.

| Set-up | Before | After |
|---|---|---|
| Three copies, fan-out 5.5, 4,000/s offered | 547, 545, 489 | 378, 407, 378 |
| The same: searches served a second | 3,269, 3,476, 3,808 | 4,000, 3,772, 3,972 |
| Three copies, 1,200/s | 999, 947, 1,120 | 892, 971, 1,040 |
| One copy, fan-out 16, saturated | 1,184, 1,167, 1,039 | 1,121, 1,006, 812 |
| One copy, 1,200/s | 1,381, 1,563, 1,577 | 1,416, 1,433, 1,389 |
| The same: p99, ms | 107, 46, 49 | 57, 62, 185 |

The compiler was still busy in the runs with one copy, and the machine's speed drifted by more than the gain. None of their hits differed from the earlier answer to the same search.
With three copies the whole response was compared, and 1% differed before and 3% after. In the four that I read, the hits were equal, and `terms` counts differed within their
reported error. I did not find out why the two shares differ; the clusters had different data and placements.

## A late coordinator displaced the others

Sharing plans made `SearchOverloadTest` fail narrowly, and the cause was older. Each coordinator timed a backlog's age by itself. One whose clients came 2 s later allowed the
queue of a burst while the others had already moved to the standing bound. In the worst second, three early coordinators served 31 to 94 searches, and three late ones 391 to 500.
A node now reports the age. The test's check for even shares starts one second earlier than before.

## Not built

| Option | Why not |
|---|---|
| Two likely sources from each node, not three | Computed for an uncached page: 37 reads instead of 49, but three fetches instead of one. That saves about 2% of a search, and nearly always adds a round trip. |
| One likely source, with fetches that wait for the next batch | Computed: 28 reads, or 5% of a search, for up to 10 ms of the 50 ms limit. |
| Seven hits from each node, not eight | Computed: 2% of the query phase, for repeating 0.5% of the searches. |
| One coordinator for a row in each 5 ms, in turn | Estimated: forwarding costs the 0.15 ms that larger batches save. |
| A minimum wait for every batch | Below saturation a search has 25 to 36 context switches, not 4 to 8, and costs about 0.5 ms more. A wait of 1 ms adds only 0.6 searches to a batch at that rate, and a longer one slows closed-loop clients. It would have to depend on idle CPU. |

## Wrong guesses

- **Ties overload the node with the lowest hashes.** On the 16 machines the busiest node returned 1.35 times the median's documents, and none read the store over 1.06 times as often.
  An index of 400 million listings has more ties, and was not measured.
- **The new admission made every search 40% dearer.** With one copy on those machines, d2fdf0b1 cost the same, except for 0.06 ms in the search loop. The cost of planning needs replicas.
  It may explain the lower throughput at three times saturation, but that scenario was not repeated.
