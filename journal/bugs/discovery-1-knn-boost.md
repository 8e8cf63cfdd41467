# discovery-1: `knn` and `hybrid` ignore `boost`

- **Found by:** A tester, which is a model.
- **How it showed:** A neighbor with `boost` 10 scored 0.5 instead of 5.
- **Cause:** The coordinator replaces the clause's JSON by its hits, and dropped `boost` with it. A boosted `hybrid` with a `search_pipeline` also got a 400, because it did not count as top-level.
- **Fix:** The replacement keeps `boost`, and the pipeline looks through it.
- **Test:** `VectorSearchIT.boostMultipliesTheScores` and `search/knn_and_hybrid_ignore_boost.py`.
- **Cost:** None.
