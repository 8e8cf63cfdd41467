# cache-1: a page with some aggregations is scored by another epoch than the other pages

- **Found by:** A tester, which is a model.
- **How it showed:** Page 2 repeated all ten hits of page 1, which had a `cardinality` aggregation.
- **Cause:** Every search with internal options took a periodic epoch at once, as a substitute for one epoch in all rounds. The plain pages of the query moved later.
- **Fix:** The client's query selects the epoch [once for all rounds](../one-state-per-request.md), and the exception is gone.
- **Test:** `StatisticsEpochTest.aQueryHasOneEpochWithAndWithoutInternalOptions` and `search/aggregation_switches_epoch_between_pages.py`.
- **Cost:** `collapse`, `knn` and `hybrid` reach a periodic epoch up to four minutes later, like other searches.
