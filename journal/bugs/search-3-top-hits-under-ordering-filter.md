# search-3: `top_hits` was empty inside a `filter` that orders `terms`

**Found by** a model tester of search: each bucket had a total, but no hits.

**Cause.** Ordering a bucket builds the filter's partial result, and reporting it builds it again. Lucene's `topDocs()` empties the collector, so the second call found nothing.

**Fix.** `TopHitsAggregator` keeps each bucket's first result, whichever aggregation encloses it. The first attempt worked.

**Test.** `TruncatedTermsTest.filterThatOrdersTheTermsKeepsItsTopHits` fails without the fix.

**Cost.** The hits of unreported buckets stay on the heap until the search ends. They were already reserved.
