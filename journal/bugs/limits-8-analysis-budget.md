# limits-8, leads-5: one document's analysis blocked its shard

**Found by** model testers of limits and of untried leads, on real processes of 596f9e9.

**Symptom.** 9 KB under `path_hierarchy`, `dictionary_decompounder` and `truncate` failed other writes for 10 to 21 s.

**Cause.** `TermBudget` counts only a chain's output, and `WriteQueue` stood still until the check ended.

**Fix.**

- `AnalysisBudget` counts the input of every token filter, the output of every character filter, and the reads of patterns. A token
  is charged before its filter sees it, quadratically unless the filter is known to be linear. The weights are estimates. The
  document above gets a 400 in 0.8 s. Indexing and restores have no budget, so stored documents index as before.
- After 250 ms the request leaves the queue, and is evaluated again when its check ends. That happens once per entry, or new fields of
  other writes could starve it. Later requests for its documents wait behind it in `OvertakenRequests`. The first version let them
  overtake too, so that a write that had timed out could replace the client's next one; a review found that.

A time limit was rejected: a busy leader would store a 400 for a document that an idle one accepts. So was a budget in proportion to
the text, because n-grams rightly take a thousand steps per character.

**Tests.** `AnalysisBudgetTest`, which also accepts 4 MB of prose in a chain of ten filters, and `AnalysisLimitTest`.
`decompounder_blocks_shard.py` and `slow_analysis_blocks_shard_writes.py` pass.

**Cost.** One more call per token and custom filter, not measured. An update of a stored document above the budget gets a 400.
Writes in the same batch as a slow document still wait for it.

**Not covered.** Work inside a tokenizer: see [limits-2](limits-2-quadratic-analysis.md).
