# clients-130: the relay reports a lost marker that Kafka has not lost

- **Found by** one run of `relay_resumes_from_stale_cursor_of_deposed_broker.py` on a loaded machine. After a kill, the relay exited with
  "Kafka lost the marker of the transaction at offset 32 of partition [events.cursors-0], whose outcome is [UNKNOWN]".
- **Cause.** A producer with stale metadata appends its session record to a deposed leader, which cannot replicate it. The next relay aborts
  that transaction, and the marker goes to the current leader. `LostMarkerRecovery.initTransactions` accepts the deposed leader's answer to
  DescribeProducers, in which the transaction is still open, and `checkCommittable` exits.
- **Evidence.** In the reproduction, offset 5 is the session record on the deposed leader only, and the abort marker on the current one.
  No broker logs a dropped marker. Once the deposed leader has rejoined, a restarted relay writes each event once, without a repair.
  The brokers' logs of the first failure were not examined. In a rerun, which passed, the deposed leader's log ended at offset 31.
- **Status.** Open. No fix was attempted. The first script is unchanged, and can still fail in its set-up for this reason.
  0.2.0 has the same exit, but the reproduction cannot run on it, because its relay writes no session record.
- **Rejected on paper.** Retrying in every case: a real loss would no longer give the documented exit. Ignoring a transaction that another
  replica has ended: that replica can be a deposed leader with an unreplicated marker. Retrying only while the replicas disagree looks safe,
  but needs a request to each replica, and a rule for those that do not answer.
- **Test.** `relay_reports_lost_marker_of_deposed_broker.py`, an expected failure.

After 0.3.0, [another design](../kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
