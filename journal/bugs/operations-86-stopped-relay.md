# operations-86: SIGTERM can leave the last page of a relay unconfirmed

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** After 2 of 13 stops, the next start asked for `--skip-page` or `--replay-page`, although Kafka had no fault.
- **Cause**, read in the code. Since c3874d1a, the relay records its check of the markers after the commit, and no shutdown hook lets the page finish.
- **Fix.** None was tried.
- **Test.** `relay/stopped_relay_needs_decision_after_expiry.py` is expected to fail. A race decides it, and it showed in two of three runs.
