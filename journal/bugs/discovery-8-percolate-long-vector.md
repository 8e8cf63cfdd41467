# discovery-8: `percolate` gets a 500 for a long vector

- **Found by:** A tester, which is a model.
- **How it showed:** A saved phrase and a document with 1,536 dimensions failed the request, if the index had a nested field.
- **Cause:** The index of one document used Lucene's default codec, which takes 1,024 dimensions.
- **Fix:** It uses the codec of the shards.
- **Test:** `PercolatorTest.phrasesMatchBesideALongVectorAndACompletion` and `search/percolate_fails_on_long_vector.py`.
- **Cost:** None measured.
