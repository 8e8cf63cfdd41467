# operations-15: health is green with two of five metadata voters dead

Found by a model tester of the operator's tools.

- **Symptom.** Two of five nodes die, and their shards are rebuilt. Health is green, and the next stop loses the metadata majority.
- **Cause.** Health ignored unreachable metadata voters.
- **Fix.** The rule of [core-7](core-7-green-without-metadata-voter.md). One dead voter of five stays green, because another may stop.
- **Cost.** With two dead, health is yellow until they return or are drained.
- **Test.** `GreenToleratesAStopTest.fiveMetadataVotersAreYellowFromTheSecondDeadOne`.
