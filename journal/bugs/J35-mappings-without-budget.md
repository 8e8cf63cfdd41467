# J35: mappings had no memory budget

**Found by** a review; see [review-findings.md](../review-findings.md). `mappings_exhaust_heap.py` ended a node with indices of 900 KB of mappings each.

**Cause.** Every node keeps all definitions, several times over, and nothing bounded their sum.

**Fix.** The metadata leader refuses a new index above 1/32 of its heap, and other growth above 1/16, so that writes with new fields
and rollovers continue on a full cluster. Only the leader evaluates commands, so heaps may differ without replicas diverging. A state
that is already larger loads, and may shrink. The script's 23rd index now gets a 400.

`FilterPlanner.collectMatches` checks for [cancellation](limits-6-work-after-timeout.md) before each segment. Finished segments stay
cached, so searches with a short timeout still complete the entry between them.

**Tests.** `MetadataGroupTest`, `WorkLimitsIT`, `QueryWorkLimitTest`.

**Cost.** A restore into a cluster with much less heap can be refused. A node with a far smaller heap than the leader's is not protected.

## The other suspicions

| Suspicion | Result | Test |
|---|---|---|
| Compiled synonyms | Real: one `_analyze` with a rule of 10,000 words ended a node of 596f9e9, because n words make n² pairs. The pairs of new settings and of `_analyze` are now counted. | `AnalysisBudgetTest`, `synonyms_exhaust_heap.py` |
| `SetKey.QueryMatches` | A `nested` query weighed 1 KiB whatever it held. `QuerySizeVisitor` adds its clauses; Lucene's estimator does not enter a join. | `QuerySizeVisitorTest` |
| Indexing buffers | Each could take 1/128 of the heap. `BufferBudget` makes a replica flush after a batch that exceeds 16 buffers in total. Dividing the total among open indices was rejected: idle ones would shrink a busy one's buffer. | `LuceneSearchIndexStoreTest` |
| Analysis in a rollover | Its validation, which precedes the build, now has each document's budget. | `AnalysisLimitTest` |

They cost new refusals, and smaller segments on a node with many busy shards. Speed was not measured.

**Still open.** The sum of all synonyms has [since been fixed](guards-6-synonyms-exhaust-heap.md). A rollover's further 15% of resident data is taken from no other budget.
Each new field still parses the mappings again, up to `total_fields.limit`. A late error of a mapped file can arrive in any code, so no handler
can confine it. None of these was seen on real processes, and no fix was tried.
