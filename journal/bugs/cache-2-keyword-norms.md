# cache-2: a maintained result ignored the norms and frequencies of keywords

**Found by** a model tester of repeated searches, on real processes of c592f110.

**Symptom.** A new document was first with a score that the uncached search did not give it.

**Cause.** `FieldEncoder` computed norms and frequencies only for tokenized fields.

**Fix.** It computes both for every indexed field, as Lucene does. The encoding is unchanged.

**Test.** `MatcherComparisonTest.everyMappingParameterAndQueryTypeIsModeledOrDeclined` draws fields from the types and their parameters, and queries from the types that a search can send, except `knn`, `hybrid` and `percolate`. It compares each document's match, score and sort values with a search.

**Cost.** None.
