# operations-18: a drain waits without a reason

Found by a model tester of the operator's tools.

- **Symptom.** The drained node is dead, and holds the only replica of a shard. The drain never completes, and has no `problem`.
- **Cause.** `DrainStatus` knew only the lack of a spare node.
- **Fix.** `GET /_nodes/{node}/_drain` and health also report the node's shards that have no leader.
- **Rejected on paper.** Counting live voters in the cluster state: that misses suspect and failed replicas.
- **Cost.** The status of an unfinished drain includes a health request, which takes up to 4 s if a node hangs.
- **Test.** `DrainTest.drainOfADeadNodeReportsItsShardsWithoutALeader`.

## An unresolved key

- **Cause.** Only `CopyComparison` on the shard's leader knew that a key without a majority value held up the move.
- **Fix.** From feature level 4, the status of an unfinished drain asks the live nodes for such shards (`UnverifiedCopies`), and names one.
- **Test.** `WrongValueTest.drainReportsAnUnresolvedKey`, which was expected to fail. It also follows the advice, until the shard has moved.
- **Cost.** One more request to each node, which takes up to 1 s if a node hangs.

## The tests without the fix

A second model reverted each fix later. Both tests failed at their assertion of the `problem`.
