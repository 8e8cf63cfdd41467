# operations-20: health is green while a dead node is one of a shard's four voters

Found by a model tester of the operator's tools.

- **Symptom.** A dead node's replica is rebuilt, and another node stops at the first green status. The shard has two of four voters, and no leader.
- **Cause.** Health compared the started replicas with the target, although the quorum is three until the dead voter is removed.
- **Fix.** The rule of [core-7](core-7-green-without-metadata-voter.md).
- **Cost.** Green comes after the removal, not after the promotion.
- **Test.** `GreenToleratesAStopTest.shardWithADeadFourthVoterIsYellow`.
