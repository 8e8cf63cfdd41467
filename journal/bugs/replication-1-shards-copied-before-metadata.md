# replication-1: a wiped node may copy shards before its metadata replica

Found by `PlacementTest.wipedNodeRegainsItsMetadataReplicaBeforeMostShards`, after the fix of replicas-1 had changed its schedule.

- **Symptom.** Four shards started their copies before the metadata group. With large shards, that group would lack its third voter until one of them finished.
- **Cause.** The metadata group came first only among the groups that were ready in one step. Leaders notice a wiped node at different times; here one shard's did so 800 ms earlier.
- **Fix.** No voter of a shard starts to join while a voter of the metadata group is missing on a live node and can be removed.
- **Test.** That test failed for 2 of the seeds 1 to 200 without the fix, and for none with it. Its fixed seed does not show the race in every version of the code.
- **Cost.** Rebuilds of shards wait for that removal, which takes about 3 s from the node's return.
