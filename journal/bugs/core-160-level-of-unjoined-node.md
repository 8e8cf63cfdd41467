# core-160: `load` took feature level 2 from a node that had not joined, and loaded a file again

A model tester found it on real processes, behind a load balancer with one replaced node. A repeated load exited with 0, doubled the feed's events, and reverted an edit.

- **Cause.** `GET /_cluster/feature_level?local=true` answered from `ClusterState.EMPTY`, so `load` did not read the index's records. Each route had to check for itself that the node had joined.
- **Fix.** The router refuses every route with a 503 until the node has joined, unless it declares `withoutClusterCheck`. That also fixes [core-161](core-161-unjoined-node-answers-400.md).
- **Exempt routes.** `GET /`, `_ready`, `_metrics`, `whoami`, the console's files, the bootstrap, and health, whose `wait_for_*` parameters wait for the join.
- **Test.** `UnjoinedNodeIT`, and `load/load_takes_level_from_unjoined_node.py`.
- **Cost.** Before the join, a bulk gets one 503 instead of one for each item, and an invalid body gets a 503 instead of a 400.
