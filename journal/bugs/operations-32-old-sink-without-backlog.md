# operations-32: a restored consumer without a backlog continued a sink from before the backup

Found by a model tester of the operator's tools, and at the same time by the search for the mistake of
[feed-20](feed-20-second-restore-accepts-sink-before-backlog.md) elsewhere.

- **Symptom.** The consumer accepted a sink that lacked events which it had acknowledged at the backup.
- **Cause.** `restore` kept a consumer's former feeds only if it had restored events.
- **Fix and cost.** A push consumer always keeps them; see feed-20.
- **Tests.** `RestoreIT.sinkFromBeforeTheBackupIsRefusedWithoutRestoredEvents`, and `backup/restore_accepts_old_sink_without_backlog.py`.
