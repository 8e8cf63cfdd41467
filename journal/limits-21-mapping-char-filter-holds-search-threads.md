# limits-21: mapping char filter holds search threads

Found by a model tester, on real processes; see [its findings](findings/last-fixes-limits.md).

- **Symptom.** `_analyze` has a `mapping` filter with a very long key: it holds a search thread past its timeout.
- **Cause.** `MeteredCharFilter` does not charge the lookahead.
- **Fix.** None yet.
- **Test.** `limits/mapping_char_filter_holds_search_threads.py` is expected to fail.
