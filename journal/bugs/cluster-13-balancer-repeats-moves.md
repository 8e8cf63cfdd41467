# cluster-13: the balancer repeated moves to a low disk

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** With one disk at 900 MiB and no replicas, 12 shards were copied 48 times in 50 s.
- **Cause.** The second fix of operations-42 removed the new voter instead of the old one. Its author wrongly guessed that the balancer never picks a low disk, but a node without shards reports none.
- **Fix.** That change was undone.
- **Test.** `disks/balancer_repeats_moves_to_low_disk.py` fails with it.
- **Cost.** operations-42 remains for one low disk.
