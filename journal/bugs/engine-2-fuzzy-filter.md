# engine-2: a fuzzy filter matched other documents on each row

**Found by** a model tester of uncached searches, on real processes of c592f110.

**Symptom.** The total was 100 on two nodes and 50 on the other two.

**Cause.** Expansions were per node, and routing looked only at scoring clauses.

**Fix.** [Each shard has its own expansions](../expansions-per-shard.md). Routing now asks `RequestDependencies`, and its own list is deleted.

**Test.** `CoordinatorAgreementTest`, `ShardExpansionTest`.

**Cost.** That of search-23.
