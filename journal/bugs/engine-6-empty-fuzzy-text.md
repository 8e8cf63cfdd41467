# engine-6: an empty fuzzy text matched every short keyword

**Found by** a model tester of uncached searches, on real processes of c592f110.

**Symptom.** With a `fuzziness` of 2, the empty text matched `S` and `XL`. OpenSearch 3.5 matched only the empty keyword.

**Cause.** The edit count was passed on for an empty text.

**Fix.** An empty text allows no edit.

**Test.** `ShardExpansionTest.emptyFuzzyTextMatchesOnlyTheEmptyKeyword`.

**Cost.** None.
