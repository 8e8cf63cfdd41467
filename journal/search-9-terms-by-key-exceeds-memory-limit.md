# search-9: terms by key exceeds memory limit

Found by a model tester of search, on real processes. **Open**. The fix of [core-13](core-13-terms-by-key-with-min-doc-count.md) caused it, and stays: a refusal is better than a wrong answer.

- **Symptom.** `terms` in key order with `min_doc_count` and sub-aggregations has many keys: it gets a 400 for lack of memory, even for five buckets.
- **Cause**, read in the code. If fewer than `size` keys qualify, `TermsAggregator` reports every key, and builds all their sub-aggregations.
- **Test.** `terms_by_key_exceeds_memory_limit.py` is an expected failure.
