# operations-83: the upgrade fails a running consumer that 0.4.0 restored

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The source restarted after its backup, and 0.4.0 restored it. After the upgrade, a shard that has had no write since delivers nothing until an
  operator sends `adopt`.
- **Cause.** The fix of [suspects-6](suspects-6-later-epoch-without-backlog.md) questions a later epoch without a backlog too.
  `FormerCursorQuery.selectAction` takes only the shard's own range as proof of an earlier acceptance.
- **Fix.** Once the sink has a batch of the restored consumer in any range, a later epoch is questioned only where the backup has a backlog, as in 0.4.0. This release checks all ranges before its first batch,
  so its own restores lose no check.
- **Rejected on paper.** Adopting every cursor of a consumer that has delivered. Release 0.4.0 checked one range at a time, so another range's backlog could be skipped wrongly.
- **Tests.** `RestoredConsumerTest.idleShardOfADeliveringConsumerQuestionsALaterEpochOnlyForABacklog`, and `upgrade/upgrade_fails_restored_consumer.py`.
- **Limit.** The upgrade does not reveal a gap that 0.4.0 accepted at the restore.
