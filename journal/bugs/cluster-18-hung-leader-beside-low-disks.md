# cluster-18: a hung leader does not hand over to low disks

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** All disks have 450 MiB, and one node's fsyncs hang. Its shards answer no gets or commits.
- **Cause.** Since the fix of J29, one bit of `AppendResponse` means both a low disk and a blocked apply.
- **Fix.** None was tried. It needs a second bit behind the feature level; guessing from the usable bytes caused cluster-16.
- **Test.** `disks/hung_leader_stays_beside_low_followers.py` is expected to fail.

## The fix

The bit became `LeaderFitness`: fit, low disk, full disk, blocked. A leader hands over to a strictly fitter voter, and accepts the controller's
target if that is no less fit. A hung fsync counts as blocked. This replaces the guess from the usable bytes. Level 2 still sends one bit, and keeps the bug.
The script and `DiskFaultTest.hungLeaderHandsOverToAFollowerWithALowDisk` pass, as do the scripts of cluster-16 and operations-42.
