# search-101: the marker of `YYYY` pushed a `wrapper` over its size limit

A model tester of the fix of operations-119 found it on real processes. A wrapped query of 0.4 MB with emoji got a 400 for exceeding 1 MiB. No release has it.

- **Cause:** the marked query was encoded again with each emoji escaped as 12 bytes.
- **Fix:** it is encoded without escapes. Two smaller effects are gone too: the marker showed in an error, and a `filters` bucket named `aggs` hid a field named `meta` from it.
- **Tests:** `search/marked_wrapper_exceeds_size_limit.py`, and `LoneWeekYearTest.nameOfABucketHidesNoFormat`.
- **Cost:** each marker still counts 16 bytes towards the limit.
