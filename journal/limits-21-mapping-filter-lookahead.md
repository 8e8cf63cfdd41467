# limits-21: the lookahead of a `mapping` filter holds search threads

Found by a model tester of the fixes for limits. **Open**; 0.2.0 has it too, and `mapping_char_filter_holds_search_threads.py` shows it.

- **Cause.** With a key of 20,000 equal characters, Lucene's filter looks that far ahead from each character, in its own buffer. Only its output is metered.
- **Rejected on paper.** Charging the longest key for every character would refuse long documents beside one long, harmless rule. No fix was tried.
