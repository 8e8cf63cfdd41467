# T1: two planted bugs passed the cluster simulator

Found by a review.

## Symptom

A trim past the search index's commit passed 60 seeds, and a split that drops unfinished copy jobs 1,600. `FeedFaultIT`'s case of eager
trimming removes no entry.

## Cause

After the first bug, a replica rebuilds its search index from the store, so no answer is wrong. The test on real processes ends before the
two store flushes that a trim waits for.

## Fix

Each planted bug has a direct test. `FeedFaultIT` is unchanged, and still covers only the logged floor.

## Test

With the first bug planted, the new `HistoryTest.logKeepsWhatTheSearchIndexHasNotCommitted` fails. With the second, 19 of the 60 seeds of
the existing `SplitTest.twoSplitsWithCrashesLogEachCopyAndMarkerOnce` fail. Both were planted in one run.

## Cost and limits

None.
