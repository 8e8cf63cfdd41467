# limits-19: a bulk of documents just below the analysis budget stalls searches

Found by a model tester of the fixes for limits. **Open**; 0.2.0 has it too, and `bulk_below_analysis_budget_stalls_search.py` shows it.

- **Cause.** Each document may take about a second to index, and neither an entry nor an indexing batch is bounded by steps.
- **Not tried.** The check would have to report its steps, so that the leader paces entries by them. A lower budget would refuse real
  text, as in [limits-23](limits-23-budget-refuses-prose.md).
