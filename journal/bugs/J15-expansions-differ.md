# J15: phrase prefixes and similar fuzzy words differed from OpenSearch

**Found by** the [storefront comparison](../storefront-comparison.md). A later script showed that 4 of 12 fuzzy scores changed when a node restarted.

## Two fuzzy words that expand to one term

**Cause.** Each expansion gives the term another document frequency. Lucene merges the two equal clauses in the order of a hash table,
whose seed differs for each process. OpenSearch 3.5 has the same bug: of 23 such scores, 8 differed between two of its processes.
So no answer can equal OpenSearch's, but replicas must agree.

**Fix.** `DeterministicSearcher` merges equal clauses before each pass of Lucene's rewriting, and keeps the first. Making the clauses unequal was
rejected without building it: that changes the scores of an exact and a fuzzy `match` in one `bool`, which are stable in OpenSearch.

**Wrong turn.** The first draft rewrote each query twice, which is exponential in the depth of `function_score`. That was noticed before it ran.

**Tests.** `SharedFuzzyTermTest` and `fuzzy_scores_change_at_restart.py` fail without the fix.

**Cost.** Each pass copies the Boolean queries. That was not timed.

## `match_phrase_prefix` beyond `max_expansions`

OpenSearch takes the first terms that it finds, segment by segment. For `oak ta` with one expansion it found `oak tank`, and after a force merge
`oak table`, as Cedarline always does. Its answer is no function of the documents, so the [documented difference](../../docs/compatibility.md#differences) stays.
