# limits-20: filter path holds http workers

Found by a model tester, on real processes; see [its findings](findings/last-fixes-limits.md).

- **Symptom.** Large reads have over a thousand `filter_path` patterns: bulks hang, also after those clients leave.
- **Cause.** `FilterPath` runs outside any cancellation.
- **Fix.** None yet.
- **Test.** `limits/filter_path_holds_http_workers.py` is expected to fail.
