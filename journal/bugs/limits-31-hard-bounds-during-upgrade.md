# limits-31: a histogram undercounts during a rolling upgrade

Found by a model tester of the fixes for limits; see [its findings](../findings/final-fixes-limits.md).

- **Symptom.** With `offset` and `hard_bounds`, and two of four nodes on 0.2.0, an outer bucket counted 50 of its 100 documents.
- **Cause.** The fix of search-15 changed which buckets a shard collects, without a feature level.
- **Fix.** Nodes collect by the released rule unless the coordinator, at feature level 2, sends its `CollectionOptions`.
- **Test.** `AggregationExamplesTest.hardBoundsSelectTheReleasedBucketsAtLevel1` and `upgrade/hard_bounds_undercount_during_upgrade.py` fail without the fix.
  The two tests of search-15 now run at level 2.
- **Cost.** search-15 remains below that level.
