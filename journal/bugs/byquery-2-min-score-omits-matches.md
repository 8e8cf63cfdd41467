# byquery-2: `_update_by_query` with `min_score` omitted matches

A model tester found it: 3,874 of 5,835 matches were updated, with status 200.

- **Cause.** The replaced versions raised the frequency of the term, so later pages scored lower.
- **Fix.** A `min_score` on a score that depends on term statistics gets a 400. Other uses of `min_score` work.
- **Test.** `ByQueryBoundsTest.minScoreIsRefusedOnlyWithTermStatistics` and `update_by_query_omits_matches_of_min_score.py`.
- **Cost.** OpenSearch accepts such a query.
