# cluster-16: a leadership went to a replica that could not apply

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** All disks were low, and one node's flushes hung. The balancer gave it a shard, whose gets then failed.
- **Cause.** The fix of operations-42 wrongly assumed that a replica with some space can apply entries.
- **Fix.** The balancer moves no leadership to a low disk.
- **Test.** `FullDiskRemovalTest.balancerMovesNoLeaderToALowDisk` fails without the fix. `disks/low_disks_give_leadership_to_stalled_store.py` is the first case.
- **Cost and limits.** Leaders stay uneven while all disks have under 1,024 MiB. The removal of a surplus leader can still pick such a replica, as part of cluster-18.
