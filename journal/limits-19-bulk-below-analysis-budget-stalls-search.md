# limits-19: bulk below analysis budget stalls search

Found by a model tester, on real processes; see [its findings](findings/last-fixes-limits.md).

- **Symptom.** A bulk has dozens of documents just within the analysis budget: searches get 503 while it is indexed.
- **Cause.** The budget bounds a document, but no batch.
- **Fix.** None yet.
- **Test.** `limits/bulk_below_analysis_budget_stalls_search.py` is expected to fail.
