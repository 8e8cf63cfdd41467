# engine-4: a field sort with `min_score` had other hits on each row

**Found by** a model tester of uncached searches, on real processes of c592f110.

**Symptom.** In an index without an epoch, the total was 102 on two nodes and 118 on the other two.

**Cause.** Scores depend on the row there, and only a sort by score was routed by its query.

**Fix.** Routing now asks `RequestDependencies`, and its own list is deleted. It covers `min_score`, `track_scores`, `top_hits` and inner hits. The scores of a small index still depend on the row, so a failover between two pages can change them (J19).

**Test.** `CoordinatorAgreementTest`.

**Cost.** Those searches may leave their coordinator's row.
