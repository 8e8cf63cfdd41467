# search-9: `terms` in key order with `min_doc_count` exceeded the memory limit

**Found by** a model tester of search, on real processes: a 400 for a response of five buckets. The fix of
[core-13](core-13-terms-by-key-with-min-doc-count.md) caused it.

**Cause.** A node must report its rare keys, because other nodes may have them too. It built the sub-aggregations of all of them.

**Fix.** Beyond `shard_size`, a node reports a rare key with its count only. If such a key reaches the response, `AggregationRounds` repeats the
search and names the key. The response comes from the last round alone, so writes between rounds cannot mix two states. The sixth round omits nothing.

**Rejected without building:** filtering on a node that answers alone, which helps no larger cluster; and a second search with `include`,
which changes `sum_other_doc_count`.

**Tests.** `TruncatedTermsTest.rareKeysHaveSubAggregationsOnlyOnRequest` fails if nodes omit nothing.
`StorefrontIT.keyThatIsRareInEachIndexHasItsSubAggregations` covers the second round.

**Cost.** It holds from feature level 2; below it, the 400 remains. Such a search is rendered twice, and can run several times, each with its own `timeout`.
