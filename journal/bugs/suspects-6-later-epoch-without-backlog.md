# suspects-6, operations-33: a restore without a backlog accepted a sink from old disks

Found by a model tester of release 0.4.0.

- **Symptom.** The consumer ran with a lag of 0, and its sink had the events of 0 of 10 restored documents.
- **Cause.** A cursor of a later epoch was questioned only where the backup had undelivered events, although the gap can lie before them.
- **Fix.** It is questioned wherever the consumer had an event at the backup, for sinks and pull cursors. See [restore-and-sinks.md](../restore-and-sinks.md).
- **Tests.** `RestoredConsumerTest.sinkOfALaterEpochNeedsAResolutionIfTheBackupFollowsEvents`, and `backup/restore_without_backlog_accepts_sink_of_old_disk.py`.
- **Cost.** A consumer that received events from a leader elected after the backup needs one `adopt` after each restore. So does one that an earlier release
  restored, if it has [delivered nothing since](operations-83-upgrade-fails-restored-consumer.md). At level 2, it waits for the raise.
