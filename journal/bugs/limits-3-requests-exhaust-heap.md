# limits-3: single requests exhausted the heap

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

| Request | Cause | Fix |
|---|---|---|
| `_analyze` with five `mapping` or 40 `shingle` filters | Only the chain's output was counted, after a token was built. | The [analysis budget](limits-8-analysis-budget.md) counts between the filters. |
| `match` on a `path_hierarchy` field | Lucene's `QueryBuilder` keeps all tokens before it counts clauses. | `CompileBudget` counts them as they are read. |
| A bulk with a 16,000-character index name in its URL | Each item's result repeats the name twice. | `BulkParser` reserves that, so the 413 comes before any write. |

Reserving the bulk's response while it is written was rejected: its 429 would follow writes that were applied.

**Tests.** `AnalysisBudgetTest`, `QueryWorkLimitTest`, `BulkParserTest`; `small_request_exhausts_heap.py` passes.

**Cost.** New refusals, at twice as many tokens as the longest allowed match text has characters.
