# operations-43: one slow fsync during a restore doubled events in a sink

Found by a model tester of the operator's tools, on real processes. The fix of [J6](J6-restore-drops-undelivered-events.md) had introduced it.

- **Symptom.** 189 of 600 events reached the queue a second time, while their consumer was paused.
- **Cause.** `restore` creates a consumer, pauses it, adds its former feeds, and logs its events. A restoring index has no fences, so a shard
  leader that knew only the creation pushed those events without the former cursor.
- **Fix.** A node pushes nothing while its state has the index as restoring. A state with the index open also has the pause and the former feeds. `_read` already had that rule.
- **Tests.** `FeedServiceTest.unpausedConsumerSendsNoRequestUntilItsRestoreFinishes`, and `backup/stale_node_pushes_restored_events.py`.
- **Cost.** A consumer that is resumed during a restore waits for its end.
