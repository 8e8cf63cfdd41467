# discovery-7: `knn` misses exact matches whatever `ef_search` is

- **Found by:** A tester, which is a model.
- **How it showed:** Among 20 close vectors and a distant one, 13 were not their own nearest neighbor.
- **Cause:** The distant vector moved the centroid, so quantisation could not tell the others apart. Only 2 × `k` + 4 candidates got exact scores.
- **Fix:** All `ef_search` candidates get exact scores. See [vector-search.md](../vector-search.md#repeated-vectors-and-exact-scores).
- **Test:** `NeighborRecallTest.aDistantVectorHidesNoExactMatch` and `search/high_ef_search_misses_exact_match.py`.
- **Cost:** A default search reads 200 full vectors on each node instead of 24. On 50,000 vectors, the median rate fell by 7 to 16% with a wide filter or none, and by 36 to 37% with a selective one.
