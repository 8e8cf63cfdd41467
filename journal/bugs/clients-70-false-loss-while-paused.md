# clients-70: the relay reported delivered events as lost after a pause

- **Found by** a model tester of the fix of [clients-68](clients-68-relay-reports-false-loss.md).
- **Cause.** A read of a paused consumer, or of an unavailable cluster, does not return, so the relay did not check its events again.
- **Fix.** `FeedProcessor` also calls `handleIdleRead` every 2 s while it waits for a read.
- **Test.** `KafkaRelayRestartIT.anIdleRelayRecordsThatItsEventsHaveBecomeReadable` and `relay_reports_loss_after_pause.py`.
- **Cost.** That of clients-68.
- **Planted again.** The Java test fails with the fix disabled.

After 0.3.0, [another design](../kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
