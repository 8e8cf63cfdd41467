# search-4: a boosted `min_score` matched other documents in totals and aggregations

**Found by** a model tester of search: 51 hits, but a total of 0 and no bucket.

**Cause.** A boost changes which documents reach `function_score`'s `min_score`. Passes without scores lost it: Lucene removes boosts from a query that it only counts or filters by, and `ScoreFunctionsQuery` passed on a boost of 1.

**Fix.** A main query that contains a `min_score` is wrapped in a `MinScoreQuery` of 0, which Lucene does not look into. `ScoreFunctionsQuery` passes its boost on. The first attempt worked.

**Test.** `BoostedMinScoreTest`: six of its seven queries fail without the fix, already with `"size": 0`, which the report did not name.

**Cost.** Lucene does not skip by score in such a query.
