# engine-1: `match_bool_prefix` with a synonym scored differently on each row

**Found by** a model tester of uncached searches, on real processes of c592f110.

**Symptom.** Pages repeated 27 and skipped 27 of 100 hits.

**Cause.** A synonym of several words becomes a phrase prefix, whose score sums the terms that the node had. Routing did not know that analysis can make one.

**Fix.** [Each shard has its own expansions](../expansions-per-shard.md), so under an epoch all nodes compute one score. Routing now asks `RequestDependencies`, and its own list is deleted.

**Test.** `ShardExpansionTest.oneNodeAnswersAsOneNodeForEachShardWould` and the reproduction.

**Cost.** Routing analyzes no text, so every `bool_prefix` search is routed by its query instead of staying in its coordinator's row.
