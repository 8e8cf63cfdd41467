# limits-31: a histogram undercounts during a rolling upgrade

Found by a model tester of the fixes for limits; see [its findings](findings/final-fixes-limits.md). **Open.**

- **Symptom.** With `offset` and `hard_bounds`, and two of four nodes on 0.2.0, an outer bucket counted 50 of its 100 documents.
- **Cause.** The fix of search-15 changed which buckets a shard collects, without a feature level.
- **Fix.** None was tried. The answers are right once all nodes are upgraded.
- **Test.** `search/hard_bounds_undercount_during_upgrade.py` is expected to fail.
