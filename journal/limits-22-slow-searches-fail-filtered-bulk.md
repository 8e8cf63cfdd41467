# limits-22: slow searches fail filtered bulk

Found by a model tester, on real processes; see [its findings](findings/last-fixes-limits.md).

- **Symptom.** Slow searches hold all search threads: a large bulk or `_mget` with a `_source` list gets 504. New since 0.2.0.
- **Cause.** `SourceRenderer` moves a rendering of over 20 ms to the search threads, and counts the wait.
- **Fix.** None yet.
- **Test.** `limits/slow_searches_fail_filtered_bulk.py` is expected to fail.
