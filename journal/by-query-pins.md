# A by-query task pins the meaning of its query

## Problem

A task holds no view, so that any node can continue it. It therefore runs its query again for each page. A model tester showed that the query then changes its
meaning: through the task's own deletions (a phrase prefix reported 15,000 matches and deleted 30,000 documents), its own updates (`min_score`: 3,874 of 5,835), a synonym
update (300 matches, 2,109 deleted), a rollover, and a field that the task's first batch maps (2,000 of 3,000).

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

1. **Store the ids of all matches at the start.** Exact for every query, but the cluster state cannot hold 400 million ids, and a shard-level store needs new log entries that follow splits.
2. **Pin a view**, as OpenSearch's scroll does. It ends with its node, and the task must not.
3. **End the task at any new definition.** Every update that adds a field would end itself.
4. **Refuse every fuzzy term and prefix, and every change during a task.** That is what remains below feature level 4, where a plan has no room for more. As the only remedy it
   refuses ordinary requests, and cannot cover dynamic fields, because a write must not fail for a task.
5. **Send each page's search the definition and the expanded terms of the start.** Refuse only what that cannot cover.

## Design

- `QueryDependencies` says what decides the matches, the scores and the inner hits of a query, and `RequestDependencies` does so for each part of a search. Their switches have no
  default. Whether a text expands is found by compiling that clause without an index: a synonym of two words turns `match_bool_prefix` into a phrase prefix, which no list of
  query types can know.
- The expansions come from a search that takes the ordinary path, so they are those that a client's search would have used. Each node reports them with its hash ranges. If their union
  is within every `max_expansions` and the clause limit, one list serves all ranges; otherwise each range keeps its own. The first idea, the lowest terms of the whole index, would have matched fewer
  documents than a search on several nodes.
- The plan copies a definition only when the index's one changes. Every checkpoint logs the plan, and synonyms can be large.
- Term statistics are not pinned. A `min_score` on them gets a 400; a `min_score` on `random_score` or a field's value works.
- A rollover is refused if it changes a field of the query, a field that copies into one, an enclosing object, or the analysis. Comparing the two definitions is not enough, which
  was a wrong first guess: a rollover with equal definitions indexes the values that were written before their field was mapped. The start therefore reads the shards' mapping history.
- The pinned definition must be read after the start sequences. Otherwise a document below them can have a field that the definition lacks, and `must_not exists` would select it.
- The metadata leader applies `ByQueryGuard` to the result of every command, so no sender and no race can miss it.
- At the end of a complete scan, the conflicts are the total minus the changes and noops. That replaced a guess from version 1, and needs a total without the documents that were
  created between the start sequences and the count.

## Cost

A start has one more metadata read, one request to each shard for its mapping history and one for a dated key, and one more search if the query expands. The indices of one request are counted one
after another. The count checks each match's sequence number. Each page carries the definition. None of this was timed.

## Checks

`ByQueryBoundsTest` and `ByQueryTimeTest` ran once with twelve parts of the fixes removed together. Every test failed, except the two known issues and the negated phrase prefix of
`laterTermsDoNotDisplaceTheExpansions`. `UpgradeFromFourthReleaseIT` ends a phrase-prefix task that release 0.4.0 stored. Its first version expected one change, but
the fixture has two: a new metadata leader forgets the throttle's delay, and the fixture restarts the old release once.

## What remains

- A document that begins to match after the start looks like an edited match, and can end a task with `conflicts=abort` (K22). Telling them apart needs the former version. Deferring every
  abort to the end of the scan would be exact, but `abort` would then stop nothing.
- An edit from external version 0 to 1 between the start sequences and the count is taken for a creation.
- A task that starts below feature level 4 records no credential, omits the final count of conflicts, and ends once its dated key is older than the retention.
