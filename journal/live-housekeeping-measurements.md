# What housekeeping costs the clients

## Problem

A split may hold a shard's writes for 250 ms, and a million expiries must not break the latency limits. On a
shared machine the slowest write was 0.04 to 1.7 s even without a task, so these runs used separate virtual
machines: three nodes and a driver, with a round trip of 3 ms or more through tunnels that use the nodes' own
cores. The index had 5 million synthetic listings. A throwaway probe sent 1,000 single updates and 100 searches
a second from 24 connections. Each connection waited for its answer, so its percentiles understate a stall;
the maxima do not. Each row is one run.

## Splits

| Nodes | Build | Split | Write p99 | Slowest write | Slowest search |
|---|---|---|---|---|---|
| 4 cores | Merges limited per index | 4 to 8 | 72 ms | 650 ms | 974 ms |
| 4 cores | Merges limited per index | 8 to 16 | 209 ms | 1,981 ms | 2,247 ms |
| 8 cores | Merges limited per node | No task | 31 ms | 77 ms | 71 ms |
| 8 cores | Merges limited per node | 4 to 8, in 44 s | 33 ms | 113 ms | 841 ms |
| 8 cores | Merges limited per node | 8 to 16, in 27 s | 28 ms | 179 ms | 412 ms |

The first guess was that syncing large merged segments delayed the log's fsync. A separate probe on each node
saw no fsync and no 10 ms sleep take over 60 ms, and the JVM logged no safepoint over 40 ms. The slow writes
were also spread over the whole clean-up, not concentrated at the split, and searches suffered equally. The
cause was processor time: every child merged at once, 16 merge threads on 4 cores, with 17 to 27 runnable
threads. Lucene's limit is per index, and the node's limit on bytes per second does not bind a merge that is
bound by the processor. `MergeLimiter` now gives a node one large and one small merge for every four cores.

Lucene pauses the larger of two merges of one index. If the paused one held the node's only permit, and the
other waited for it, neither would end. The per-index scheduler therefore has as many threads as merges.

The build and the core count changed together, so the table does not show what the limiter gains alone.

Searches are slow for about a second after a split. Until a child has its own view, it searches its parent's
through a filter on the routing hash, which is the probable cause; this was not profiled.

## Expiry

One million of the 5 million listings became due at once, on 8 shards and 8-core nodes. They were gone after
67 s, which is 15,000 a second, against the 579 a second of 50 million a day. Write p99 was 26 ms and search
p99 29 ms; in the 25 s before, without expiry, they were 31 and 37 ms. The slowest write took 90 ms. The write
limit of 25 ms assumes a round trip under 1 ms, and these machines miss it with or without expiry.

## Runs with 5 million listings

Each test ran all its nodes on one 8-core machine, with `-Dcedarline.listings=5000000`.

| Test | Result |
|---|---|
| `HousekeepingIT`, 4 shards | Passed. Reshard 79 s and rollover 164 s, each with 5 million `copy` events; repair 18 s; rebuild of a wiped node 63 s; 1 million expiries 62 s. |
| `HousekeepingUnderLoadIT`, 4 to 16 shards | Passed: 156,162 writes, 9 kills. 8 of 8,965 searches failed. |
| `HousekeepingUnderLoadIT`, 64 to 256 shards | Passed: 118,127 writes, 11 kills. 39 of 1,424 searches failed. |
| `PlacementIT`, 1 shard on 6 nodes | Passed. Each drain copied the shard in under a minute. |
| `BacklogIT`, `-Dcedarline.backlog=18000000` | Passed. 18.0 million small events (61 bytes of log each) drained in 72 s, during 3.4 million more writes. All 21.4 million were in order. |

The searcher counts a request to a node that is being killed as failed; the other causes were not separated.
With 256 shards, 768 replicas shared 8 cores, and leaders changed constantly: the controller made over 1,000
transfers to even them out again.

Three earlier attempts did not finish, none for a wrong answer.

- Twice a restarted node could not bind its port. Those machines take ephemeral ports from 16384 up, which
  includes the tests' default range. The runs were repeated with `CEDARLINE_TEST_BASE_PORT=12000`.
- `HousekeepingIT` filled a 24 GB disk, because its pull consumer never committed, and so held 3.3 GB of
  `copy` records on each replica. The shards paused the copies with 1.4 GB free, as designed. The test now
  reads and commits that consumer after each operation, and still checks everything that it reads.

The runs also showed a false alarm: the publisher of a shard that had just split found the sink beyond its own
log, and reported a healthy consumer as failed. It now confirms its leadership first.
