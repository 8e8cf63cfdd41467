# clients-54: a restored consumer reported a completed snapshot for an empty sink

Found by a model tester of the clients. The fix of operations-17 caused it.

- **Symptom.** The cluster was restored, and the queue started empty. The consumer was `running` and `completed`, with 0 of 100 copies in its sink.
- **Cause.** Only the metadata knew that the consumer had begun with a snapshot, and a restored consumer accepted every empty sink as a new one.
- **Fix.** Such a consumer refuses a sink that lacks its former feeds. Its snapshot is `delivering` until the sink has shown them.
- **Rejected on paper.** A new snapshot by itself: it would also need to replace the restored events, which precede its copies. Creating the consumer again does that.
- **Tests.** `RestoredConsumerTest.newSinkIsRefusedIfItLacksTheSnapshot`, `RestoreIT.snapshotIsCompletedOnlyForTheSinkThatHasItsCopies`, and
  `backup/restored_snapshot_is_completed_in_empty_sink.py`.
- **Cost.** The snapshot is also `delivering` until the consumer is resumed. That caused [feed-24](feed-24-backup-loses-snapshot-start.md).
