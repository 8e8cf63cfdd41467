# Slow nodes, hedges and cancellation

## Problem

A node was avoided after eight responses of 100 ms or more, so one that took 80 ms was never avoided, and the
p99 limit is 50 ms. Latency alone cannot tell a slow node from an expensive search.

## Design

A node reports the CPU time of each query. A response is late if the rest of its latency exceeds that time again,
plus 10 ms, plus three times the median over all nodes.

| Option | Verdict |
|---|---|
| Avoid a slow node for some seconds | Each return sends it all of its traffic again, which is over 1% of the searches. |
| Choose the fastest replica for each shard | It scatters a search over all rows, and its pages over different term statistics. |
| A share of the usual traffic, halved for each late round trip | Chosen. At its floor of 1/256 it still probes. |

The share starts at 8, so a collector pause moves no search. A scored search compares the share with a hash of
its query, so its pages move together.

## Result

Three nodes on a shared machine, 20,000 listings, 1,000 searches a second in an open loop to one node, and a fault
on another. One run of each, side by side, in windows of 10 s; the old version also had the old executor. No
search failed.

| Window | Before: p99, maximum (ms) | After |
|---|---|---|
| Healthy | 4.4, 12 | 3.8, 17 |
| Stopped for 80 ms of every 100 | 84.0, 96 | 15.6, 40 |
| Frozen | 5.5, 157 | 4.2, 42 |
| Killed | 4.1, 155 | 2.8, 42 |

## Mistakes

- Hedging began only once the share fell below 1, after four round trips. In simulation 32 of 2,000 searches then
  took over 50 ms, against a limit of 20. The test had passed at first, and failed when another change shifted
  its random numbers. Hedging now begins after two.
- The waits for a response and for a ping were capped at 80 ms. With 48 nodes on 8 cores every node looked frozen:
  the coordinator hedged 13,572 requests in 22,863 searches, and served fewer with more clients. All waits now
  scale with the median. In `clusterThatIsSlowEverywhere…` that took the hedges from 518 in 100 searches to fewer
  than 5. The price: while all nodes are slow, a frozen one is noticed later, after at most 4 s.

## Cancellation

The timer that examines outstanding requests also notices a search that has ended or lost its client, and sends
its id to the nodes. So the loser of a hedge stops too, and a timely search pays nothing. TCP does not tell a
client that has left from one that only closed its sending side, as `nc` does; both get 500 ms.
