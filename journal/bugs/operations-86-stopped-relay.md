# operations-86: SIGTERM can leave the last page of a relay unconfirmed

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** After 2 of 13 stops, the next start asked for `--skip-page` or `--replay-page`, although Kafka had no fault.
- **Cause.** Since c3874d1a, the relay records its check of the markers after the commit. The shutdown hook interrupted it between the two.
  The first guess was that there was no hook.
- **Fix.** `PageWriter` holds a lock from the commit to that record, and the hook takes the lock before it interrupts.
- **Cost.** While Kafka does not answer a commit, SIGTERM takes up to 10 s longer. After that, and after SIGKILL, the decision is still needed.
- **Tests.** `KafkaStaleRequestIT.sigtermDuringADelayedCommitLeavesAConfirmedPage` and `relay/stopped_relay_needs_decision_after_expiry.py`.
