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
can confine it. No fix was tried.

## Measurements

`limits/large_mappings_stall_other_index.py` changes an index of 9,600 fields, and times single writes to another index. The table has the slowest write
of each run, on three nodes with two cores each. The machine's load average was 80 to 120.

| Change | Two runs | Control, without the fields |
|---|---|---|
| None | 0.08 s, 0.06 s | 0.05 s |
| 20 `PUT _mapping` | 1.0 s, 0.7 s | 0.06 s |
| 20 writes with a new field | 1.7 s, 1.4 s | 0.03 s |
| One bulk with 100 new fields | 5.1 s, 2.4 s; the bulk had errors after 10 s | 0.15 s; no errors |

So the stall is real, and **open**. The script's limit of 1 s was chosen after these runs. No profile separates the causes from competition for the CPU. By the code, the event loop builds a schema in
`MappingHistory.recordChange` and, from level 4, in `IndexingReport.measureEntry`. `DocumentValidator` also parses the whole mappings several times for
each document with a new field. A fix has to build schemas on a worker before the entry is evaluated or applied, and to add a field without a full parse.

`disks/truncated_mapped_segment_stops_node.py` truncates the mapped segment files under searches. In one run the node did not stop: one search got a 500, one a 503,
and the next 114 were right. An error during a merge was not tried, nor was a rollover's heap.
