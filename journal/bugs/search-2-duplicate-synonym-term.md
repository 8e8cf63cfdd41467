# search-2: a term twice at one position dropped the best hits

**Found by** a model tester of search. With `sofa, sofas, couch` before a stemmer, `oak sofa` omitted ranks 1 and 2 of 40,000 documents.

**Cause.** `SynonymScorer.retainTerm` bounded the score of documents without another synonym by one copy of the term, while the score adds the frequency of every copy.

**Fix.** It retains all copies. `TermGroup`, from which the other bounds come, already sums them. The first attempt worked.

**Test.** `DuplicateSynonymTest` compares the engine with Lucene, and fails without the fix.

**Cost.** Such queries skip fewer documents.
