# limits-19: a bulk of documents just below the analysis budget stalls searches

Found by a model tester of the fixes for limits. **Open**; 0.2.0 has it too, and `bulk_below_analysis_budget_stalls_search.py` shows it.

- **Cause.** Each document may take about a second to index, and neither an entry nor an indexing batch is bounded by steps.
- **Not tried.** The check would have to report its steps, so that the leader paces entries by them. A lower budget would refuse real
  text, as in [limits-23](limits-23-budget-refuses-prose.md).
- **The weights of [guards-5](guards-5-completion-bulks-stall-searches.md) do not remove it,** by the code. The window is checked between entries, and the script's 60 documents
  are one entry of 240 KB, which an idle shard always admits. A weight must also be the same on the leader and its followers, so it can depend only on the
  definition, while here text of the same length and analyzer is cheap. Entries would have to end by measured steps and carry them, in a new log format.
  The rest of such a bulk would then get a 429 at its timeout. The same holds for [limits-2](limits-2-quadratic-analysis.md), where one document is enough.
