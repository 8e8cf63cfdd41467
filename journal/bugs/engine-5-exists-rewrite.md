# engine-5: an unrelated document changed the last bit of scores

**Found by** a model tester of uncached searches, on real processes of c592f110.

**Symptom.** 18 of 428 scores changed within one epoch, and pages by `search_after` repeated hits.

**Cause.** Lucene rewrites `exists` to a match of all documents if the reader has the field in each. The enclosing `bool` then collapses into its parent, and a sum is rounded once instead of twice. Point ranges are rewritten in the same way, to all documents or none: those on `ip` fields, and on numbers, dates and points without doc values.

**Fix.** `StableQueries` creates these queries without that rewrite.

**Test.** `UnrelatedDocumentScoreTest`.

**Cost.** Such a filter is evaluated also where it matches everything. The batch engine caches its matches for each segment.
