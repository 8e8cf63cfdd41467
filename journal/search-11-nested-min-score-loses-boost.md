# search-11: nested min score loses boost

Found by a model tester of search, on real processes. **Open**. Release 0.2.0 has it too. No fix was tried.

- **Symptom.** A boosted `function_score` with `min_score` is inside `nested`: totals, aggregations, field sorts and scrolls miss matches.
- **Cause**, read in the code. Probably, Lucene's `ToParentBlockJoinQuery` drops the child's boost when `ParentJoinQuery` asks for no scores.
- **Test.** `nested_min_score_loses_boost.py` is an expected failure.
