# cache-4: a cached total with `min_score` outlasted its epoch

**Found by** a model tester of repeated searches, on real processes of c592f110.

**Symptom.** After `_term_statistics/_refresh`, the total of the former epoch was repeated for up to 1.7 s.

**Cause.** The epoch was an input of an entry only if its hits had scores.

**Fix.** It is an input whenever `RequestDependencies` says that a part of the response reads term statistics.

**Test.** `StatisticsEpochTest.aCachedTotalWithMinScoreEndsWithItsEpoch`.

**Cost.** Each lookup classifies the request, without analysis. Searches with constant scores no longer miss at a new epoch.
