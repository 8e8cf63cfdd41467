# Search fan-out

## Problem

A search must read every hash range exactly once while nodes die or freeze, shards split and routes are stale, and it must return each hit's source from the view that matched. No latency figure below is from real machines; the times are those of the simulated network.

## Ranges, and a tree of attempts

A request names hash ranges, not shards. A node answers each range from whatever views cover it, or lists it as unserved. The first plan was one hash filter for the whole node request. It is wrong just after a split: a node may answer one half from the parent's reader and the other from a child's, and both readers hold the child's documents. Each target therefore has its own filter (`TargetFilterQuery`).

A response cannot be divided by range, because its top hits and aggregations are already merged. So a hedge cannot be mixed with the request it hedges. Attempts form a tree, and each node of it takes its own response or its whole fallback (`QueryFanOut`).

## Holding views for the fetch

| Option | Messages for 16 nodes | If the coordinator dies | Verdict |
|---|---|---|---|
| Return sources with the hits | 16, with 16 times the documents read and sent | nothing held | Used when one node holds every shard, and after a failed fetch. |
| A context per search, released by the fetch or a message | 16 + 16 | needs a timeout as well | Not built. |
| A 3 s lease per view, renewed by each query | 16 + the nodes with final hits | expires | Chosen. Its state grows with refreshes, not with searches. |

A short lease can expire while the coordinator waits for a slower node. Restarting the search could then fail forever. Instead only that node's ranges are asked again, with sources included, which cannot expire; every round makes one more answer complete, so the loop ends.

## When to hedge

Hedging after a fixed delay was rejected before it was built: an expensive aggregation is late on every replica, so it would run three times, and most often under overload. Hedging when a node has sent nothing for a while has the same flaw when all its searches are slow. A ping that bypasses the search queue separates the two cases: a busy node answers it and a frozen one does not. In simulation the first search that meets a frozen node takes under 200 ms (50 ms delay, 100 ms ping timeout) and the next under 20 ms. A node that answers pings but not searches is covered by four hedges at a time after 1 s. These waits were [shortened later](slow-nodes.md).

## The request on the wire

Nodes receive the request's JSON and parse it again, so the query language has no binary codec to keep in step. Decoding a benchmark-shaped request took 6–27 µs, against 390–820 µs to execute it over 2 million documents (the run in [search-tie-break.md](search-tie-break.md)). That will matter once execution is ten times faster.

## Aggregations take their own pass

One collector for hits and aggregations would score every match. The executor runs the aggregations without scores, takes the total from that pass, and then lets the hit pass skip. The single pass was not measured.
