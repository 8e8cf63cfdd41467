# limits-23: the analysis budget refused 200 KB of prose

Found by a model tester of the fixes for limits. The fix of [limits-8](limits-8-analysis-budget.md) caused it.

- **Symptom.** Under `keyword` and `word_delimiter_graph`, a text that 0.2.0 saved in 0.3 s got 400. So did an update of another text field of such a stored document.
- **Cause.** The filter was charged one copy of its token per character. An exceeded budget also counted as a loss in all fields.
- **Fix.** Word delimiters and `pattern_capture` are charged one copy per eight characters, and four more filters none. Beside stored
  text that exceeds the budget, only the changed fields are checked.
- **Tests.** `AnalysisBudgetTest`, `MappedSourceTest`, `analysis_budget_refuses_linear_text.py`.
- **Limit.** By the formula, one token of over 520,000 characters is still refused there, because the copies are quadratic.
