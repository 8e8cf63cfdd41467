# quorum-1: a search replica keeps a shard's voter out of its zone

Found by a model's test of c592f110, with `replication/search_replica_keeps_voter_out_of_zone.py`.

- **Symptom.** The only node of zone a returns after its voter was rebuilt, and gets the search replica. Two voters stay in zone b under green health, and the loss of that zone stops the shard.
- **Cause.** A node holds one replica of a shard, and a search replica made way only if a voter was missing altogether.
- **Fix.** It also makes way if a voter could move to its node from a row with at least two more, and no free node allows such a move.
  `SearchReplicaPlanner` then starts that voter's copy in place of the search replica's.
- **Test.** Two cases of `MixedPlacementTest`, for a return and a drain. `PlacementSimulationTest` checks, for random roles and zones, that a settled green cluster survives the loss of any node or zone.
- **Cost.** One more copy of the search replica, during which health is yellow.

Leaving the freed node to `BalancePlanner` was rejected. It waits until every group is settled, so the shard could have lacked its search replica for as long as any node was down.
