# cluster-14: a drain asks for a successor that cannot lead

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** With 900, 450 and 900 MiB usable, the drain of the third node waits without a reason.
- **Cause.** The controller sees only whether a disk has under 1,024 MiB, but a leader refuses a successor under 512 MiB.
- **Fix.** None was tried; [cluster-13](cluster-13-balancer-repeats-moves.md) came from acting on that coarse report. It needs each node's usable bytes in its report.
- **Test.** `replication/removal_selects_ineligible_successor.py` is expected to fail.
