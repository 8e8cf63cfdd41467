# discovery-3: a placeholder vector hides most neighbors

- **Found by:** A tester, which is a model.
- **How it showed:** With the zero vector in every 20th document, 13 of 200 documents were among the neighbors of their own vector.
- **Cause:** The zero vector is nearer to each cluster than the clusters are to each other, so Lucene's pruning replaces the links between clusters by links to a copy. Copies link almost only to each other. A traversal ended among them with a full page.
- **Fix:** A segment is scanned if its traversal ended among 16 or more linked copies. See [vector-search.md](../vector-search.md#repeated-vectors-and-exact-scores).
- **Test:** `NeighborRecallTest.placeholdersHideNoDocument` found 1 of 200 without the fix. `search/placeholder_vectors_hide_nearest_documents.py`.
- **Cost:** Such a search takes time linear in the segment's vectors.
