# limits-23: analysis budget refuses linear text

Found by a model tester, on real processes; see [its findings](findings/last-fixes-limits.md).

- **Symptom.** 200 KB of text reach `word_delimiter_graph` as one token: the write gets a 400, although it is cheap. New since 0.2.0.
- **Cause.** `FilterCost` charges every unlisted filter quadratically.
- **Fix.** None yet.
- **Test.** `limits/analysis_budget_refuses_linear_text.py` is expected to fail.
