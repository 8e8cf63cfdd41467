# core-83: a by-query request with a phrase prefix got `too_many_clauses`

**Found by** a tester, which is a model.

**Symptom.** On three nodes, a phrase prefix on eight fields had 544 hits in a search, but `_delete_by_query` answered 400. Release 0.4.0 accepted it.

**Cause.** A [pin](../by-query-pins.md) compiled one copy of the query for each hash range, and Lucene's limit of 1,024 clauses applied to their sum.

**Wrong guess.** We expected that [expansions in each shard](../expansions-per-shard.md) had made it worse, so that 64 shards refuse a default prefix.
That change already searched each shard alone and omitted the ranges of other shards, and the test with 64 shards passed. Two cases remained:

- The children of a split share segments, so a child's reader still spans the ranges of its siblings, and their copies were added up.
- One list of terms replaced those of all shards if it was within every `max_expansions`, even if it had over 1,024 terms.

**Fix.** Each range's query is rewritten and checked alone, by the `ShardQuery` that searches use. A reader within one range gets that range's query
without a filter. The lists are merged only up to the clause limit.

**A third case.** A merged list of at most 1,024 terms can exceed the limit together with the query's other clauses, although no shard's own terms would.
Never merging would remove it, but would multiply the stored terms, of which a task may have 1 MiB, by the number of shards. So the planner tries the merged list in one
search, and keeps each shard's terms if that gets `too_many_clauses`. `tasks/merged_prefixes_exceed_clause_limit.py` fails without this.

**Test.** `PinnedClauseLimitTest`, in which the two cases fail without the fix, and `tasks/pinned_prefix_exceeds_clause_limit.py`.

**Cost.** No format changes. A task with over 1,024 terms stores them for each shard. The time was not measured.
