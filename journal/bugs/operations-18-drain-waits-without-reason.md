# operations-18: a drain waits without a reason

Found by a model tester of the operator's tools.

- **Symptom.** The drained node is dead, and holds the only replica of a shard. The drain never completes, and has no `problem`.
- **Cause.** `DrainStatus` knew only the lack of a spare node.
- **Fix.** `GET /_nodes/{node}/_drain` and health also report the node's shards that have no leader.
- **Rejected on paper.** Counting live voters in the cluster state: that misses suspect and failed replicas.
- **Cost.** The status of an unfinished drain includes a health request, which takes up to 4 s if a node hangs.
- **Limit.** A move that waits for an unresolved key, or for space on a voter, is still explained only by the leader's log or by health.
- **Test.** `DrainTest.drainOfADeadNodeReportsItsShardsWithoutALeader`.
- **Still open.** Only `CopyComparison` on the shard's leader knows of the unresolved key, so the status needs a new message; that was not
  attempted. `WrongValueTest.drainReportsAnUnresolvedKey` is expected to fail.
