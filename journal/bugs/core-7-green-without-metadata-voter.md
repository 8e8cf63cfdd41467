# core-7: health is green while the metadata group lacks a voter

Found by a model tester of the log, stores and replication.

- **Symptom.** A damaged metadata replica is removed and rebuilt. Health is green in between, and stopping the next node leaves the group without a leader.
- **Cause.** Health checked only that the reachable voters had caught up, and never counted them.
- **Fix.** One rule for all groups, `HealthEvaluator.hasSpareVoter`: each set of voters must have more available members than its quorum. It applies to the metadata group if at least three nodes
  are not draining, and to a shard whose target is at least three voters. It also fixes [operations-15](operations-15-green-with-dead-metadata-voters.md),
  [operations-20](operations-20-green-with-dead-fourth-voter.md) and [history-10](history-10-green-during-drain.md).
- **Rejected on paper.** Applying it to every group: one node, and any index with `number_of_replicas: 0`, would be yellow for good, and a rolling restart could never proceed.
- **Cost.** On three nodes, health is yellow while one is down, even without an index. On more, it is yellow until a dead metadata voter is replaced.
- **Test.** `GreenToleratesAStopTest.metadataGroupThatLacksAVoterIsYellow`.
