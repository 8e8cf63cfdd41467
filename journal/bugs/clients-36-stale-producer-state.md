# clients-36: the relay skipped an aborted page

- **Found by** a model tester of the clients. With a deposed broker, 10 of 140 events were missing. The fix of J7 caused it.
- **Cause.** That broker reported an old transaction as open, and `CommitRecovery` took every later range of the partition for committed.
- **Fix.** An aborted cursor is adopted only if a `read_committed` consumer sees one of its events.
- **Test.** `CommitRecoveryIT`, which failed before the fix, and `relay_skips_aborted_page_after_stale_producer_state.py`.
- **Cost.** If every partition of a transaction lost its commit marker, and its cursor was then discarded, the relay cannot continue by itself.
