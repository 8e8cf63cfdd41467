# operations-42: while all disks were low, a surplus leader was never removed

Found by a model tester of the operator's tools, on real processes. The fix of [J29](J29-one-full-voter-blocks-writes.md) caused it.

- **Symptom.** All voters had under 512 MiB. A lower `number_of_replicas` did not free its space, and a drain never ended.
- **Cause.** A replica on such a disk reports that it should not lead, so the leader refused every transfer.
- **Fix.** A leader that reports the same accepts a requested target that has at least a quarter of that space.
- **Rejected on paper.** Accepting any target: the balancer could pick one that cannot apply entries, and it could not hand the shard back.
- **Wrong guess.** The first test only lowered `number_of_replicas`, and passed without the fix, because its surplus voters were all followers.
- **Failed attempts.** The fix caused [cluster-16](cluster-16-leadership-to-stalled-store.md). For one low disk, removing that voter instead of the leader
  caused [cluster-13](cluster-13-balancer-repeats-moves.md), and was undone; `surplusVotersAreRemovedBesideOneFullDisk` is expected to fail.
- **Test.** `FullDiskRemovalTest` fails without the fix. `disks/low_disks_stall_replica_removal.py` is the first case.
- **Cost and limits.** None. The removal still waits if the successor has under 128 MiB, or if only the leader has 512 MiB.

## Unequal disks

Heartbeats now carry each node's free space. Among voters that are otherwise equal, the controller removes the one whose low disk lacks the most,
and prefers the successor that lacks the least. That ends the remaining case and cluster-14 at feature level 3; `FullDiskRemovalTest` has both.
