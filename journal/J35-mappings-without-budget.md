# J35: mappings had no memory budget

**Found by** a review; see [review-findings.md](review-findings.md). `j35_mappings_exhaust_heap.py` ended a node with indices of 900 KB of mappings each.

**Cause.** Every node keeps all definitions, several times over, and nothing bounded their sum.

**Fix.** The metadata leader refuses a new index above 1/32 of its heap, and other growth above 1/16, so that writes with new fields
and rollovers continue on a full cluster. Only the leader evaluates commands, so heaps may differ without replicas diverging. A state
that is already larger loads, and may shrink. The script's 23rd index now gets a 400.

`FilterPlanner.collectMatches` checks for [cancellation](limits-6-work-after-timeout.md) before each segment. Finished segments stay
cached, so searches with a short timeout still complete the entry between them.

**Tests.** `MetadataGroupTest`, `WorkLimitsIT`, `QueryWorkLimitTest`.

**Cost.** A restore into a cluster with much less heap can be refused. A node with a far smaller heap than the leader's is not protected.

**Not attempted.** Budgets for indexing buffers, compiled synonyms and a rollover's analysis; the size estimate of
`SetKey.QueryMatches`; the quadratic work for thousands of new fields.
