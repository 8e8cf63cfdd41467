# clients-68: relay reports loss of delivered events

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** Relays share a topic, and one is idle until its last page has expired: its restart can stop with a false report of lost events. New since 0.2.0.
- **Cause.** An idle relay never checks its unstable ranges again.
- **Fix.** None yet.
- **Test.** `clients/relay_reports_loss_of_delivered_events.py` is expected to fail.
