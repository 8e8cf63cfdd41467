# core-124: three clocks decide `now` for a cluster of any size (open)

A model tester found it on seven real nodes. Three clocks stepped two days ahead, and a `_delete_by_query` for `expires < now` deleted 60 of 60 live documents.

The cause: `ClusterClock.selectPeers` takes the first four live nodes, so three of them overrule every other clock. No fix was built; these were only considered:

| Option | Objection |
|---|---|
| Refuse `now` while the node has an unconfirmed jump | A sole node has one after every stop of over ten minutes, so ordinary requests would get a 503. |
| Refuse only if its own wall clock is overruled too | A request to one of the three wrong nodes still deletes. |
| Always compare with all nodes | Stopped nodes would count against the majority, and a dispute would cost a request between each pair of nodes every 500 ms. |

The likeliest fix is one reading of all live nodes' clocks for each task that uses `now`.
