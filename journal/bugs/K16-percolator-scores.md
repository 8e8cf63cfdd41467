# K16: every percolator hit scores 1

- **Found by:** A model, among the limits that the manual admitted.
- **Cause:** The search index holds a saved query without the parts that only change scores.
- **Wrong guess:** The design assumed that scores need every query's JSON in the search index. The document store has it.
- **Attempt, undone:** If a search needs scores, each matching query is read from its source and runs on one index of all given documents, as in OpenSearch. One that fails there scores 0, so that it cannot fail the search for all others.
- **Why it was undone:** A model tester measured its cost (search-92). With 100,000 matches of a word, a default request took 3 to 7 s instead of 0.1 to 0.4 s. With 30,000 fuzzy queries it got a 504 after 30 s instead of an answer in 4 s. That is worse than a documented constant score.
- **Also:** Nodes of 0.4.0 score 1, so pages differed during an upgrade ([search-80](search-80-percolate-pages-during-upgrade.md)).
- **Left to try:** A bound for each saved query, so that only the best candidates are run.
- **Test:** `PercolatorTest.hitHasTheScoreOfItsSavedQuery` is expected to fail.
