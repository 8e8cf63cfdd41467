# limits-30: refused searches with `collapse` leave health green

Found by a model tester of the fixes for limits; see [its findings](../findings/final-fixes-limits.md).

- **Symptom.** 24 of 25 searches got 429 for lack of memory, and health had no problem.
- **Cause.** `CollapseExpansion` runs a search for each group, and `SearchOutcomes` counted each as a success. A refusal between two rounds was not counted at all.
- **Fix.** `SearchService.runRequest` counts one outcome after the response is rendered. That replaces the revocation of a success.
- **Test.** `HealthTest.searchesWithoutMemoryForTheirResultsAreRed` and `health/refused_collapsed_searches_stay_green.py`.
- **Cost.** None. A 5xx before the first query, such as that of a node without its term statistics, now counts as a failure too.
