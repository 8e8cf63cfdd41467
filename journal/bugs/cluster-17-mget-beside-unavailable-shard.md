# cluster-17: an unavailable shard fails other gets of an `_mget`

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** 22 of 36 documents of 10 KB in healthy shards got `no_quorum_exception`. 0.2.0 has it too.
- **Cause.** `GetCoordinator.sendGets` repeats deferred gets only after all shards have finished, which is at the deadline.
- **Fix.** None was tried.
- **Test.** `replication/paused_shard_fails_other_gets.py` is expected to fail.

`unavailable_shard_fails_other_gets.py` has passed since 0.4.0, because a shard that is known to lack a majority fails before the deadline. The cause is
unchanged: with the node paused just before an `_mget` with `timeout=1s`, the same 22 of 36 gets fail.
