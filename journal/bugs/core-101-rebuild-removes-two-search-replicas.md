# core-101: the rebuild of one voter removes two search replicas

A model tester found it on five real nodes, after one voter's node stayed down.

- **Cause:** `SearchReplicaPlanner.findVoterObstacle` ignored the node that was still deleting the first removed replica, and removed another.
- **Fix:** it waits for a node whose only obstacle is a replica that the controller deletes. Waiting for every node without a member was rejected on paper: a previous voter's replica, or one from before a split, can stay for long and would stall the rebuild.
- **Test:** `MixedPlacementTest.rebuildOfOneVoterRemovesOnlyOneSearchReplica`, and `replication/lost_voter_removes_all_search_replicas.py`.
- **Cost:** the rebuild waits for that one deletion, unless its node becomes slow or stops.
