# cluster-11: low voter refuses writes without backlog

Found by a model tester, on real processes; see [its findings](findings/last-fixes-quotas.md).

- **Symptom.** One voter's disk is nearly full, and a shard with a consumer gets over 4 MiB/s: writes are refused without a backlog.
- **Cause.** The backlog is measured from the trim floor, not from the consumer's position.
- **Fix.** None yet.
- **Test.** `core/low_voter_refuses_writes_without_backlog.py` is expected to fail.
