# feed-20: a restored consumer accepted a sink from before an earlier restore

Found by a model tester of the connectors, on real processes. It is a remainder of [backup-9](backup-9-cursor-before-restored-events.md).

- **Symptom.** A sink dated from before two successive backups and restores. Its consumer was `running`, and the sink had 200 of 300 events.
- **Cause.** Position 0 in a former feed counted as that of a new sink, whatever the sink had of other feeds.
- **The same mistake elsewhere,** both read in the code and then shown by a test. Position 0 in one shard counted as new although the sink had
  events of another shard. And a consumer without restored events kept no former feed, so it accepted any older sink, after a single restore too.
- **Fix.** `FormerCursorQuery` asks for all hashes. From the first feed of which the sink has anything, it must have reached every backlog start.
  A push consumer always keeps its former feeds, and an idle shard checks them too. A new sink is still accepted.
- **Tests.** `RestoredConsumerTest`, `RestoreIT.sinkFromBeforeTheBackupIsRefusedWithoutRestoredEvents`, and
  `backup/second_restore_accepts_sink_before_backlog.py`.
- **Cost.** One query per earlier restore after each election or failed request. A sink is also refused if it lacks only sequence numbers
  that had no event for it. The check needs a backup from feature level 2.
