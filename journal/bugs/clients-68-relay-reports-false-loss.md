# clients-68: the relay reported delivered events as lost

- **Found by** a model tester of the second fix of [J7](J7-lost-commit-marker.md), which caused it.
- **Cause.** Events behind another producer's open transaction stayed recorded as unstable until the next page. On an idle feed they expired first.
- **Fix.** The relay checks them again after each read without a page (`FeedStore.handleIdleRead`), and commits the result.
- **Test.** `KafkaRelayRestartIT.anIdleRelayRecordsThatItsEventsHaveBecomeReadable` and `relay_reports_loss_of_delivered_events.py`.
- **Cost.** One request for each idle read while there are such events. A relay that stops before that read, and stays down beyond the retention, still reports them.
- **Planted again.** The Java test fails with the fix disabled.

After 0.3.0, [another design](../kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
