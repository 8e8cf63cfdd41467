# K16: every percolator hit scores 1

- **Found by:** A model, among the limits that the manual admitted.
- **Cause:** The search index holds a saved query without the parts that only change scores.
- **Wrong guess:** The design assumed that scores need every query's JSON in the search index. The document store has it.
- **Fix:** If a search needs scores, each matching query is read from its source and runs on one index of all given documents, as in OpenSearch. One that fails there scores 0, so that it cannot fail the search for all others.
- **Test:** `PercolatorTest.hitHasTheBestScoreOfItsQueryAmongTheDocuments`, which fails without the fix.
- **Cost:** A read, a compilation and a search for each match, unless `percolate` is a filter or the sort has no score. It was not measured. During an upgrade, nodes of 0.4.0 still score 1.
