# clients-53, operations-36: a cursor from before a restore skipped to the committed position

Found by the model testers of the clients and of the operator's tools. The fix of [J6](J6-restore-drops-undelivered-events.md) caused it.

- **Symptom.** The client's database returned to that cursor after a later commit. The read had 0 of 200 retained events, with `caught_up`.
- **Cause.** A former cursor has no position in the new feed, and a missing position stood for the committed one.
- **Fix.** In a cursor that continues a former one, it stands for the consumer's start. If that is trimmed, the read gets a 410.
- **Tests.** `PullDeliveryTest.cursorOfAFormerFeedIsRepeatableAfterACommit`, and `backup/former_cursor_skips_to_committed_position.py`.
- **Cost.** None.
