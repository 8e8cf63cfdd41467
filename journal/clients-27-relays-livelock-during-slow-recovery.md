# clients-27: relays livelock during slow recovery

Found by a model tester of the loader and the relay, on real processes. **Open**. The fix of [J7](J7-lost-commit-marker.md) caused it.

- **Symptom.** A topic has over a hundred partitions: a relay's restart is slow, and two relays keep fencing each other on a healthy Kafka.
- **Cause**, read in the code. `CommitRecovery.isVisible` reads each range in turn between fencing and `claimCursor`, so neither relay sees the other's claim.
- **Test.** `relays_livelock_during_slow_recovery.py` is an expected failure.
