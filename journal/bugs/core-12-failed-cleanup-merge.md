# core-12: one failed write in a clean-up merge stalled a reshard

Found by a model tester (core).

## Symptom

The task stayed in `cleaning_up` under green health.

## Cause

The merge was requested only when a view first held a sibling's documents. After the failure the index reopened its last commit, and nothing
requested it again.

## Fix

The request is repeated after each opening of the index.

## Test

`SplitTest.cleanupMergeIsRepeatedAfterAFailure`, in the module `shard`.

## Cost and limits

None.
