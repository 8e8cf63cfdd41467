# cluster-18: a hung leader does not hand over to low disks

Found by a model tester of the fixes for disks, on real processes; see [its findings](findings/final-fixes-disks.md).

- **Symptom.** All disks have 450 MiB, and one node's fsyncs hang. Its shards answer no gets or commits.
- **Cause.** Since the fix of J29, one bit of `AppendResponse` means both a low disk and a blocked apply.
- **Fix.** None was tried. It needs a second bit behind the feature level; guessing from the usable bytes caused cluster-16.
- **Test.** `core/hung_leader_stays_beside_low_followers.py` is expected to fail.
