# T1: two planted bugs passed the cluster simulator

Found by a review.

## Symptom

A trim past the search index's commit passed 60 seeds, and a split that drops unfinished copy jobs 1,600. `FeedFaultIT`'s case of eager
trimming removes no entry.

## Cause

After the first bug, a replica rebuilds its search index from the store, so no answer is wrong. The test on real processes ends before the
two store flushes that a trim waits for.

## Fix

Each planted bug has a direct test. `FeedFaultIT` now fills a log segment, which a third consumer holds until both splits are done.
It deletes that consumer, and starts the sink only once every node has deleted a segment file.

## Test

With the first bug planted, the new `HistoryTest.logKeepsWhatTheSearchIndexHasNotCommitted` fails. With the second, 19 of the 60 seeds of
the existing `SplitTest.twoSplitsWithCrashesLogEachCopyAndMarkerOnce` fail. Both were planted in one run.

A trim that ignores the feed's floor had passed `FeedFaultIT`. It now fails it: the sink never catches up.

## Cost and limits

That case takes about 65 s, where it took under 30.
