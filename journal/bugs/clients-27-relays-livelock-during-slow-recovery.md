# clients-27: relays livelock during slow recovery

Found by a model tester of connectors, on real processes. **Fixed**. The fix of [J7](J7-lost-commit-marker.md) caused it.

- **Symptom.** A topic has over a hundred partitions: a relay's restart is slow, and two relays keep fencing each other on a healthy Kafka.
- **Cause.** `CommitRecovery` read each range with its own ListOffsets and fetch requests, between fencing and `claimCursor`, so neither relay reached its claim.
- **Fix.** `PartitionReader.readRanges` reads the ranges of all partitions together. Two relays can still fence each other while Kafka is slow
  ([clients-15](clients-15-two-relays-fence-each-other-indefinitely.md)). Ranges that Kafka has discarded are still copied one at a time.
- **Test.** `KafkaRelayRestartIT` counts the ListOffsets requests of a restart with 64 partitions: 173 without the fix, against a limit of 32.
  `relays_livelock_during_slow_recovery.py` passes (one run).
- **Cost.** A starting relay can buffer one fetch from every partition at once. No format changes.
- **Failed attempt.** The first version of the test passed without the fix: it killed the relay after its first transaction, which has only 16 events.
