# search-11: a boosted `min_score` inside `nested` matched other documents in totals and field sorts

**Found by** a model tester of search, on real processes: 60 hits by relevance, but a total of 0. Release 0.2.0 has it too.

**Cause.** The wrapper of [search-4](search-4-boosted-min-score.md) passed a mode without scores on, in which Lucene's block join drops the boost.

**Fix.** The wrapper asks for scores whenever its query contains a `min_score`, so every pass builds the same scorers as the pass by relevance.
A change in the join was not built, because it would also have changed `nested` in a filter, where boosts do not count.

**Test.** `BoostedMinScoreTest.everyPassHasTheSameNestedMatches` fails without the fix.

**Cost.** A count of such a query reads term frequencies.
