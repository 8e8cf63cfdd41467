# identity-10: a replica dropped its data for a copy that never fitted

Found by a model tester (node identity and disks).

## Symptom

After that, the reboot of one peer left the shard without a leader.

## Cause

The fix of [core-3](core-3-outdated-log-blocks-copy.md) dropped the data after every refusal for lack of space. A replica without data
cannot answer a suspect peer.

## Fix

The data goes only if the replica's log alone is larger than the missing space.

## Test

`CopyTest.followerKeepsItsOutdatedLogIfTheCopyWouldNotFitWithoutIt`.

## Cost and limits

A copy that would fit only without the old store as well is refused, as in 0.2.0.
