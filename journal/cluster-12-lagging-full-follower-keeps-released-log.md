# cluster-12: lagging full follower keeps released log

Found by a model tester, on real processes; see [its findings](findings/last-fixes-quotas.md).

- **Symptom.** A lagging follower's disk is completely full: it does not free a backlog that has been released.
- **Cause.** Its appends become heartbeats, so the leader never offers it a copy.
- **Fix.** None yet.
- **Test.** `core/lagging_full_follower_keeps_released_log.py` is expected to fail.
