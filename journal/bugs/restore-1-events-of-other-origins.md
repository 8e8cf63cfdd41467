# restore-1: a restore gave a consumer events of origins that it had not chosen

A model tester of the operator's tools read it in the code. It was confirmed by the test below, not on real processes.

- **Trigger.** A consumer in the backup had opted in to housekeeping events. During the restore, an application creates one of that name without them.
- **Cause.** `restore` keeps that consumer, and a restored event reaches its recipient whatever its origin.
- **Fix.** The shard's leader logs only the events of the consumer's origins, and snapshot copies. Failing the restore would have brought back
  [operations-14](operations-14-early-consumer-fails-restore.md).
- **Test.** `BackupTest.restoredEventsAreLimitedToTheOriginsOfTheirConsumer`.
- **Limit.** The command's report still counts all events of the backup.
