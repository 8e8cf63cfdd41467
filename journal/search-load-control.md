# Replica selection, admission and scheduling of searches

## Problem

At full size, 48 machines shed searches with 30% of their cores idle. One [concurrency limit](search-admission.md) per index aimed at a queue
of 15 ms on the worst node of a search. A node lost searches only beyond 10 ms plus three times the median delay, which is 40 to 70 ms on that
network. So admission acted before selection could. This explanation comes from the code and that run's figures. A simulation reproduces the lost
throughput. Six processes with one starved node did not: they shed only with 2% of their cores idle. **The new design has not run at full size.**

Expensive queries shared one FIFO with normal ones, and were shed no more often.

## Design

`NodeDelay` is one estimate per node, from responses and, as in Prequal, from probes. Selection acts from 3 ms of it, and admission from 100 ms
at the earliest, on the replicas that selection has chosen. The coordinator's queue, its limit and the nodes' shares are gone. As in CoDel, a queue's
age tells a burst from an overload. No message changed: `search.queue_delay` now predicts a wait, where it measured the oldest query's.

## Selection

`SearchBalancingTest` has three rows of four nodes that serve 600 searches/s. One node has a third of the speed. With two shards on a node,
replacing it takes two queries. In the first table every query costs the same, so at most 467/s are possible. One seed each.

| Variant | p99 at 60%, ms (quiet: 45) | Queries per search | Served/s at 120% |
|---|---|---|---|
| Shares and the limit | 3,299, and 34 shed | 5.2 | 342 |
| For each shard, the first replica near the lowest delay | 802 | 5.5 | 449 |
| The cheapest whole plan, by the sum of its nodes' delays | 660 | 4.4 | 303 |

I first expected comparing single replicas to suffice, and it passed every older test. It cascades: each replaced query becomes two, whose nodes
then look slow. Whole plans alone did not help either. A trace showed 200 hedges a second going to replicas with queues of 300 ms. A hedge now
waits for four times the delay of the other replicas.

The committed test makes half of a query's cost fixed, which is nearer to the profile at full size. About 500/s are then possible. The hedge rule
and this model came together, so the rule was not measured alone.

| Variant | p99 at 60%, ms (quiet: 31–48) | The same with up to 15 ms of network delay (quiet: 58) | Served/s at 120% | Hedges at 120% |
|---|---|---|---|---|
| Shares and the limit | 52, 59, 66 | 115, 130 | 422–445 | 1,544–1,772 |
| Whole plans and the hedge rule | 75, 81 | 148 | 465–470 | 3–11 |
| And a penalty for outliers | 63, 66 | 141 | 460–463 | 3–11 |
| **And lateness forgotten after 32 calls; outliers measured without the network** | 77, 79 | 110 | 465–467 | 3–11 |

**The goal of 1.5 times the quiet p99 is missed, and on a fast network the old design was nearer.** A node that gets what it can serve gets over 1%
of the searches, so its service time is in the p99. The last row gives up some of the third's gain to halve the hedges of a healthy cluster.

At three times saturation both designs serve 99% of the capacity. A bound of 1 s for new queues still shed 20 of 6,000 searches in
[J32](bugs/J32-searches-shed-below-capacity.md), and 1.25 s sheds none.

## Expensive searches

| Option | Verdict |
|---|---|
| Abort after a quantum, and start again at low priority | Wastes most where queries are just over the quantum. Not built. |
| Park at cancellation checks | Term enumeration has few checks, and a parked query may be loading data for others. Not built. |
| Lower a running thread's priority | An unprivileged process cannot raise it again. Not built. |
| Predict by shape, and replace the thread of a surprise | Chosen. |

## Processes

[search-disturbances.py](../experiments/search-disturbances.py) with `--cores-per-node 1 --seconds 5`, on 32 cores of an AMD EPYC: 100,000 listings,
100 edits/s, and searches at 60% of the closed-loop rate of the same run, which was 160 to 350/s. No run that reached its end had a wrong total; the
restart runs and the new build's rollover run were interrupted before that report. **The compilers still used the idle cores**, so the real capacity
was higher and rose during each run. The quiet p99 was 56 to 148 ms. Trust the failures more than the latencies.

| Event | Before, three or four runs | Single replicas, three runs | Whole plans, one run |
|---|---|---|---|
| 16 wildcard clients: normal searches failed in 5 s; p99 | 359–594; 2.7–3.0 s | 0; 97–147 ms | 0; 148 ms |
| 4 exports: p99, ms | 339–1,877 | 241–428 | 168 |
| A node is stopped for 200 of 250 ms: p99 | 71–130 | 103–131 | 49 |
| A starved node: p99 | 48–132 | 63–138 | 156 |
| A zone is stopped: p99 | 49–334 | 185–281 | 379 |
| The rate doubles to 84%: failures | 0 | 0 | 0 |
| 96 closed-loop clients: runs with a 429 | 5 of 15 | 0 of 9 | 0 of 6 |
| Three times saturation: served/s | 434–489; 999 with cheaper queries | 401–462 | 804 with cheaper queries |

| Event, one run each | Before | Whole plans |
|---|---|---|
| A split to 16 shards: shed; worst p99 | 324; 2.4 s | 3; 1.2 s |
| A rollover: shed; worst p99 | 0; 178 ms | 0; 135 ms |
| All nodes restart: most searches succeed from | 25 s | 30 s |

Without a zone, 2 to 11 searches timed out in each of the first six runs. The last two stopped sending to that zone 500 ms earlier, and had no failure.
The last builds also differ in much else, such as statistics epochs.

**Missed:** the p99 through a split, exports in three of four runs, and full service 30 s after a restart, where searches still time out beside the 429s.
**Worse than before, and not explained:** the p99 without a zone, and the throughput at three times saturation.

The slower restart has a suspected cause. Queries without a view take no CPU time, so the first real ones seemed expensive, and ran at a lower
priority than the compiler. Those queries no longer count, and a cold index keeps its priority. That fix has a test, but was not measured on processes.
