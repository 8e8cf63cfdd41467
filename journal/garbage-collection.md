# Garbage collection, and a stall that was not

## Problem

On 32 cores, at half of the saturation rate, every kind of search had a p99 of 71 to 173 ms against a median
of 1 to 3 ms, and so did acknowledgements. G1 paused for about 33 ms twice a second. The heap had shrunk to
10 of its 16 GB, and grew and shrank again with each marking cycle.

## Options

`bench slice` on an 8-core virtual machine, result caches off, one run each, on a host that drifts by 25%.

| Collector | Listings | CPU per search, µs | Pauses |
|---|---|---|---|
| G1, goal 50 ms | 3 million | 556, of which 245 in the query phase | 37 to 57 ms, every 1.5 s |
| **G1, goal 10 ms, tenuring after one collection, a fixed heap, huge pages** | 3 million | 447, of which 187 | 9 to 16 ms, two or three times a second (read from a run with 10 million) |
| ZGC, without a fixed heap | 10 million | 3,179, with stalls of 4 s and rejected searches | |
| Parallel | 4 million | Half of G1's collection cost | 390 to 500 ms, longer than an election timeout |

The four changes to G1 were not measured apart, except for huge pages, which gain about a fifth in the query
phase ([batch engine](batch-engine.md)). ZGC's heap is shared memory, for which this kernel has no huge
pages; it was not tried with a fixed heap, so its figure mostly shows the cost of touching new memory.

Objects that survive are mostly cached postings. A term that misses for the first time is now cached only if
it is large, so most rare terms die young.

## The stall

I blamed the collector for the worst of the tail. With pauses of 12 ms it was still there: 447 ms at most and
164 ms at p99, while the saturated phase before it had a maximum of 51 ms. In the run with the old options, no safepoint was longer than 57 ms.

Three rounds in one process showed that only the first open-loop phase stalls: its search p99 was 186 ms, and
those of the next two were 20 and 17 ms. That phase is the first to poll for new listings, with a query of a
shape that the process has not seen. The likely cause, which I did not confirm with a compilation log, is that
the JVM discards the compiled search path, and runs it slowly until it is compiled again.

The benchmark's warm-up now includes those polls, for both engines. That hides nothing from a user who sends
all shapes from the start, but a node can stall for some hundred milliseconds on the first search of a new
shape, as it does after a restart. Acknowledgements still missed their limit in the later rounds (46 and
39 ms at p99), on 8 cores that also ran the driver.

## On a row

[Under searches and edits on 16 nodes](row-under-mixed-load.md#the-collector), Shenandoah lost to G1, and the young generation
became at least a fifth of the heap.
