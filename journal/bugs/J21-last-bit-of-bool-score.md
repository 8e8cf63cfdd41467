# J21: the last bit of a `bool` score differed between the engines

**Found by** `ExhaustiveComparisonTest`, [at seed 79](../batch-engine.md#one-rounding-difference).

**Cause.** In a segment in which only `minimum_should_match` optional clauses have a match, Lucene treats them as required, and rounds once instead of twice.

**Fix.** `DeterministicSearcher` evaluates such a query as the conjunction of its required and its optional part. It does so when it creates the
weight, because Lucene's rewriting would flatten the parts again.

**Test.** `ScoreRoundingTest` asserted the difference, and now asserts equality. It fails without the fix.

**Cost.** One more level of scorers in Lucene's engine; not timed. The child query of a `nested` is not covered, but there both engines use Lucene.
