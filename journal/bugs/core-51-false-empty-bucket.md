# core-51: a histogram had a false count of 0 at level 1

Found by a model tester of the core, on real processes; see [its findings](../findings/final-corrections-core.md).

- **Symptom.** With `offset` and both kinds of bounds, a bucket with three documents counted 0. 0.2.0 omits it.
- **Cause.** The fix of limits-31 restored the released rule for collection, but not for empty buckets.
- **Failed attempt.** Rendering by the request's `CollectionOptions` passed the unit tests. A review showed that the server renders with the client's request, which never has them.
- **Fix.** `NodeResult` has version 2 if it was collected at level 2, and the rendering follows that.
- **Test.** `AggregationExamplesTest.extendedBoundsAddNoUncollectedBucketAtLevel1` fails without the fix. `upgrade/level_1_histogram_reports_false_zero.py` is the first case.
- **Cost.** That version, behind feature level 2.
