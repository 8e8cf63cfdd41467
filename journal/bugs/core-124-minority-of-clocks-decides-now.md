# core-124: three clocks decide `now` for a cluster of any size

A model tester found it on seven real nodes. Three clocks stepped two days ahead, and a `_delete_by_query` for `expires < now` deleted 60 of 60 live documents.

The cause: `ClusterClock.selectPeers` takes the first four live nodes, so three of them overrule every other clock. These options were considered, but not built:

| Option | Objection |
|---|---|
| Refuse `now` while the node has an unconfirmed jump | A sole node has one after every stop of over ten minutes, so ordinary requests would get a 503. |
| Refuse only if its own wall clock is overruled too | A request to one of the three wrong nodes still deletes. |
| Always compare with all nodes | Stopped nodes would count against the majority, and a dispute would cost a request between each pair of nodes every 500 ms. |

The fix: beyond five nodes, a task that uses `now` reads all nodes' clocks once, and gets a 503 unless most of those that answer share the sample's time. It costs one request to each node.
It does not take the larger majority's time instead, because the node dates the task's keys by the sample. Other stored times still follow the sample.

A test in `ByQueryTimeTest` failed without the fix. The script is `clocks/minority_of_clocks_decides_now.py`.

[core-163](core-163-unsampled-witness.md) has since removed the sample and this check. The test is now `minorityOfSevenClocksDoesNotDecideNow`, and expects the right answer instead of the 503.
