# relay-1, K5: the relay took an expired page for delivered

Found by a model's review of the documented limits of release 0.4.0.

- **Symptom.** Kafka lost a commit marker, an operator aborted the transaction, and its records expired: 10 of 10 events were missing, without an error
  (relay-1). If the cursor's own marker was lost, the relay exited, but its only remedy repeated the page under the name of a loss (K5).
- **Cause.** Expired records show no outcome, and the relay kept no record of its check of the markers.
- **Fix.** After each check, it writes the unconfirmed partitions under `CONSUMER/markers`, outside any transaction and before it releases history. An expired
  page without that proof makes it exit, and offer `--skip-page` and `--replay-page`. [The earlier rejection](../kafka-repair-after-expiry.md) assumed the
  feed's commit as the proof, which lags by a second, so that every killed relay would have asked. Now only one that is killed between a commit and its check
  does. An automatic replay would repeat events in that case.
- **Tests.** `CommitRecoveryIT.anExpiredPageWithoutAConfirmedMarkerNeedsADecision`, `KafkaLostCommitIT.followsTheDecisionAboutTheExpiredEventsOfAnOpenCursor`,
  and `relay/manual_abort_and_expiry_lose_events.py`.
- **Cost.** One more Kafka write for each page with events; its effect on throughput was not measured. The last page of a relay up to 0.4.0 has no such record,
  and still counts as delivered.
