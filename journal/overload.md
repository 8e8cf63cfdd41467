# Overload: bound what a request causes, and shed by delay

All runs used three nodes on one 32-core machine that other work kept at a load average of 60 to 140. Each
figure is one run, so read ratios and not rates.

## Memory

**Problem.** Every queue had a limit, but on request bytes or counts, and a small request can cause a large
result. `MemoryBoundsIT` was written first, for 384 MiB heaps. Six of its eight tests failed, and each of the
three nodes exited three times with `OutOfMemoryError`. Three of the failures were later tests that could
not start or finish on the broken cluster.

| Bug | Fix | Test in `MemoryBoundsIT` |
|---|---|---|
| Results had fixed limits of 64 to 128 MiB each, and none together | Reservations; see below | `concurrentSearches…`, `concurrentGets…`, `resultThatCanNeverFit…` |
| 256 feed reads could each hold one large event per shard | Few reads hold events at once; long polls carry none | `concurrentFeedReads…` |
| A 24 MB body of `{},` became a tree larger than the heap | 250,000 tokens | `bodyWhoseTree…` |
| A 16-byte bulk item takes far more heap than that | Items count 512 bytes | `concurrentBulks…` |
| Each retried update in a bulk decoded its stored source again | 8 MiB of returned sources per shard | `retriedUpdates…` |
| Clients that do not read or that trickle held the budget, and locked out all bodies | They are dropped when memory is scarce | `clientsThatNeverRead…`; `HttpServerTest` |
| Multi-fields and n-grams multiplied a document without limit | Term budget per document | `analysisCannotMultiply…` |

Options for results:

1. **Refuse when the measured heap is full.** Garbage looks like load, and the bytes are already on their
   way. Not built.
2. **Repeat the request with a larger allowance.** It repeats the query too. Not built.
3. **Answer with the size of what does not fit.** The coordinator reserves exactly that, and asks again.
   Typical reads keep one round trip. Chosen.

For feed reads I first divided a byte limit among the active reads. All three nodes still ran out of heap,
because a page always has at least one event. Only a count of reads bounds that.

Reading the code found three more. Nothing called `LogStore.isOverloaded()`, so a slow disk accumulated 8 MiB
per replica (`DiskFaultTest`, which fails without the fix). A follower now treats further appends as
heartbeats; rejecting them would make the leader resend at once. The write queue allowed 32 MiB per shard and
had no limit per node. And 256 abandoned long polls blocked all feed reads for up to five minutes
(`PullDeliveryTest`).

## Event loops

A probe wrote to another index every 10 ms while one request ran. The table has its longest wait; it was
0.06 s on an idle cluster.

| Request | Before | After |
|---|---|---|
| 240,000 dates in a document | 2.5 s | 400; 0.14 s |
| The same, malformed, with `ignore_malformed` | 5.5 s, and a 504 after 40 s | 400; 0.06 s |
| 4,000 numbers of 990 digits | 0.86 s | 400; 0.22 s |
| 99,000 new fields, with the limit raised | All three nodes out of heap | The limit is at most 10,000; 9,900 fields take 0.37 s |
| 240,000 integers | 0.62 s | 0.23 s, accepted |
| 5,000 no-op updates of a 700 KB document | Not run | 413 for most; 0.25 s |
| 5,000 writes to one document, each with a new field | Not run | 1.7 s; see [the last gaps](overload-gaps.md) |

Validation now has a cost per type, which also ends an entry and a turn of the loop. A time limit would be
simpler, but a 429 for half of one document's items would shift the keys of a retry. Moving evaluation off the
loop would remove the last row too; it needs a way to keep the order of writes, and is not built.

Patterns count the characters that they read, so that all replicas stop at the same point; with a timeout,
their search indices would differ. A linear-time engine would refuse lookaround, which common analyzers use.
Normalizers no longer run in validation at all. Patterns that backtrack without reading were [limited later](overload-gaps.md).

## Three times capacity

A throwaway driver used 100,000 documents in 6 shards, a push consumer, 386 MiB heaps and four shared cores
for the whole cluster. Half of the updates hit 12 documents; each had a 500 ms timeout and was retried at once
with its key. "Capacity" is the rate of 96 closed-loop clients. Rows show three windows of 15 s.

| Three searches per write | Searches/s | Shed/s | Search p50 | Writes/s | Search p50 5 to 15 s after the load fell |
|---|---|---|---|---|---|
| Queue of 1,000; 914/s offered | 203, 190, 141 | 366, 492, 550 | 5.0, 9.0, 10.5 s | 229, 230, 223 | 6.9 s |
| Also shed at 1 s of waiting; 842/s offered | 159, 157, 222 | 433, 455, 404 | 3.4, 4.9, 4.3 s | 212, 206, 207 | 21 ms |

No write was shed, and no leader changed. The heap after a collection was at most 135 MiB.

| Only writes; 4,530/s offered | Saved/s | 429/s | 504/s | 5 to 15 s after the load fell | Leader changes |
|---|---|---|---|---|---|
| Byte budgets only | 2,427, 1,184, 348 | 0, 129, 0 | 2,899, 3,983, 6,470 | Still 5,239 timeouts/s | 7 |
| With `WriteThrottle` | 3,715, 3,601, 3,440 | 1,690, 1,405, 3,737 | 233, 225, 506 | p99 124 ms | 4 |

I expected the leader's 3 s queue limit to shed these. It hardly fired, and 9,000 small requests fit every byte
budget, so the cluster worked on requests that had already timed out. The coordinator now limits concurrency
per shard from the timeouts themselves. Closed-loop clients underestimate write capacity, because batches grow
with load: 4,530/s was three times their 1,510/s, but only 1.2 times the best rate seen. The driver skipped
arrivals beyond 9,000 open requests.

Leaders did change in the write storms, and also four times in each warm-up. Collector pauses reached 264 ms on
the shared cores, against an election timeout of 300 ms; I did not confirm that as the cause. The heap after a
collection was at most 252 MiB. In all four runs the sink got exactly the acknowledged events: 13,405, 12,835,
136,745 and 216,453.

## On separate machines

The leader changes above could have come from the shared machine, so the storm was repeated on three virtual
machines, each node confined to 3 cores and a 1 GiB heap, with 4 million listings in 16 shards and no consumer.
A throwaway driver on a fourth machine measured capacity with 384 closed-loop clients, and then offered three
times that for two windows of 12 s. Half of the updates hit 12 documents, and each was sent up to five times at
once, with its key and a 500 ms timeout. It polled the leaders five times a second. One run:

| Load | Capacity | Offered | Answered with 200 | 429/s | 5 to 12 s after the load fell |
|---|---|---|---|---|---|
| Only writes | 4,641/s | 13,924/s | 3,143 and 3,211/s | 32,575 and 37,887 | No error; p99 56 ms |
| Three searches per write | 1,095/s | 3,287/s | All writes; 743 and 819 searches/s | 1,551 and 1,669, all searches | No error; write p99 22 ms |

No shard changed its leader, the metadata group kept its term, and no node ran out of heap. In the write storm
about 2,800 attempts a second got a 504, 3,000 to 6,000 a second lost their connection (a node with this heap
takes about 11,000 connections), and the driver skipped a fifth of its arrivals at 15,000 open requests.
