# cache-3: maintained highlights kept old expansions

**Found by** a model tester of repeated searches, on real processes of c592f110.

**Symptom.** With a phrase prefix in `highlight_query`, the cached hit lacked the highlight of the uncached one.

**Cause.** Only `query` and `post_filter` were checked for a dependence on other documents.

**Fix.** `SearchCompiler` asks `RequestDependencies` about the whole request. `ConditionCompiler` lists only which types it models, in a switch without a default.

**Test.** `MatcherComparisonTest.expansionsOutsideTheQueryAreDeclined`.

**Cost.** Such searches are not maintained.
