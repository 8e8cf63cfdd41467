# limits-21: the lookahead of a `mapping` filter holds search threads

Found by a model tester of the fixes for limits. 0.2.0 has it too.

- **Cause.** With a key of 20,000 equal characters, Lucene's filter looks that far ahead from each character, in its own buffer. Only its output was metered.
  `_analyze` also had no timeout, and did not notice that its client had left.
- **Rejected on paper.** Charging the budget the longest key for every character would refuse long documents beside one long, harmless rule.
- **Fix.** `LookaheadInput` reports that bound to `Cancellation`, which only makes its checks more frequent. `_analyze` stops after 30 s, or when its client leaves.
- **Tests.** `AnalysisBudgetTest`, `analysis/mapping_char_filter_holds_search_threads.py`. No test waits for the timeout.
- **Cost.** One more call per character in metered analysis with this filter.
- **Limit.** Indexing cannot be cancelled, so by the code such a rule in an index's settings still makes such a document slow.

`analysis/long_mapping_key_delays_indexing.py` confirms the limit, and is expected to fail: after two such documents, searches got 503 for the 30 s that it waits.
