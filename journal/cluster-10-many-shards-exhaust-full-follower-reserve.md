# cluster-10: many shards exhaust full follower reserve

Found by a model tester, on real processes; see [its findings](findings/last-fixes-quotas.md).

- **Symptom.** One node's disk is nearly full while many shards are written, and a second node stops: reads fail. New since 0.2.0.
- **Cause.** `FullDiskQuota` applies to each replica, not to the node.
- **Fix.** None yet.
- **Test.** `core/many_shards_exhaust_full_follower_reserve.py` is expected to fail.
