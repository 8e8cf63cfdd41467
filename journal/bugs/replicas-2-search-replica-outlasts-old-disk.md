# replicas-2: a sole voter's old disk leaves its search replica out of service

Found by a model's test of c592f110, with `replication/search_replica_outlasts_old_disk_of_sole_voter.py`.

- **Symptom.** The operator trusts a disk from before the search replica was added. Health stays yellow until as many entries are written as were lost.
- **Cause.** Two rules assume that a group's log never goes back. The controller deletes a replica only once the leader has applied the index of its addition,
  and a route accepts a membership only at a higher index.
- **Fix.** A search replica is deleted once it has had no leader, and has been absent from its leader's membership, for 3 s. Voters and learners still need the proof from the log.
  In a group with one voter, only that voter's report changes the route's search replicas, whatever its index.
- **Test.** `MixedPlacementTest.searchReplicaThatTheOldDiskOfASoleVoterLacksIsCopiedAgain` fails without the fix.
- **Cost.** A wrong deletion would cost one copy.

Accepting both the leader's lower index and the replica's higher one would change the route with every report until the deletion.
