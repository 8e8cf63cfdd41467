# operations-83: the upgrade fails a running consumer that 0.4.0 restored

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The source restarted after its backup, and 0.4.0 restored it. After the upgrade, a shard that has had no write since delivers nothing until an
  operator sends `adopt`.
- **Cause**, read in the code. The fix of [suspects-6](suspects-6-later-epoch-without-backlog.md) questions a later epoch without a backlog too.
  `FormerCursorQuery.selectAction` takes only the shard's own range as proof of an earlier acceptance.
- **Fix.** None was tried.
- **Test.** `upgrade/upgrade_fails_restored_consumer.py` is expected to fail.
