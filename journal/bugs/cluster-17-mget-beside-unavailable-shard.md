# cluster-17: an unavailable shard fails other gets of an `_mget`

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** 22 of 36 documents of 10 KB in healthy shards got `no_quorum_exception`. 0.2.0 has it too.
- **Cause.** `GetCoordinator.sendGets` repeated deferred gets only after all shards had finished, which was at the deadline. Gets that a fence
  had refused waited in the same way.
- **Fix.** Both are repeated for each shard as soon as it has answered. Writes already did that.
- **Tests.** `WriteCoordinatorTest.shardThatTimesOutFailsNoLargeGetOfAnotherShard` and `replication/paused_shard_fails_other_gets.py`.
- **Cost.** None.

`unavailable_shard_fails_other_gets.py` had passed since 0.4.0 without the fix, because a shard that is known to lack a majority fails before the deadline.
