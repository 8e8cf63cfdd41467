# cache-5: `random_score` on an `ip` field got a 500

**Found by** a model tester of repeated searches, on real processes of c592f110.

**Symptom.** "unexpected docvalues type SORTED_SET".

**Cause.** Every type except `keyword` was read as numeric doc values.

**Fix.** An `ip` field is hashed as a keyword is. A type with neither kind of doc values gets a 400.

**Test.** `MatcherComparisonTest.everyMappingParameterAndQueryTypeIsModeledOrDeclined` applies `random_score` to random fields, and accepts no failure but a 400.

**Cost.** None.
