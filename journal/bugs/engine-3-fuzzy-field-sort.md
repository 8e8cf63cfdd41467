# engine-3: a fuzzy search with a field sort repeated and skipped hits

**Found by** a model tester of uncached searches, on real processes of c592f110.

**Symptom.** Pages repeated 11 and skipped 41 of 100 hits.

**Cause.** Expansions were per node, and only a sort by score was routed by its query.

**Fix.** [Each shard has its own expansions](../expansions-per-shard.md). Routing now asks `RequestDependencies`, and its own list is deleted.

**Test.** `CoordinatorAgreementTest`.

**Cost.** That of search-23.
