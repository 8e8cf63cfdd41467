# Each shard expands its own terms

## Problem

Release 0.4.0 applied `max_expansions` [once to all shards of a node](expansion-limit-per-node.md). Rows group the shards differently, so
a fuzzy search had 100 hits on two nodes and 50 on the other two, and one phrase prefix had 325 hits where OpenSearch had 21,768.

Reading the code showed a second cause. The terms of deleted documents counted until a merge, and replicas merge at different times. So
even one shard could have other matches on each replica. The children of a split also saw each other's terms, through their shared segments.

## Options

Only the last was built, so only it has figures.

| Option | Verdict |
|---|---|
| Route every such search to one row | Hides the disagreement until a node is slow, and leaves the missing hits. |
| Search for the union of the shards' terms | A document would match a term that its own shard left out, so the matches would still depend on the row. |
| Restrict each term to the shards that chose it, in one query | Lucene flattens nested disjunctions by their size, so the last bit of a score would depend on the row. The limit of 1,024 clauses would count all shards. |
| The coordinator sends one request for each shard | Reuses its merging, but multiplies the requests, and applies `shard_size` to each shard, which makes facets less exact. |
| The node runs the whole search for each shard | Partial aggregations cannot be merged into one without wrong error bounds, and a list of them is a new format, which would need level 4. |
| Hits shard by shard, and aggregations in one pass with a query for each shard | Chosen. It needs no new format, and each shard runs exactly the query that it would run alone. |

## Design

`NodeSearch` asks `RequestDependencies` whether a part of the request expands terms. `ShardResults` merges the hits as a coordinator does.
`PerShardSearcher` makes every query of an aggregation, also of a `filter` bucket or a nested sort, a disjunction of one query for each shard.
A term counts only if a live document has it, so the expansions are a function of the shard's documents.

Without an epoch, a separate shard scores with its own statistics. In a catalog of 50 documents that would rank a misspelling above the
exact word. Such an index therefore keeps its shards together unless a limit is reached, which gives the same matches.

A by-query task pins one list of terms for each shard, and each shard compiles only its own. The limit of 1 MiB is reached sooner.

## Cost

Thread CPU time of the query phase in milliseconds, with 8 shards on one node, about 190,000 titles of 8 words from a skewed vocabulary of 60,000,
and an epoch. Each run had new queries, after two rounds of warm-up. The builds alternated on a shared, busy machine, not on an isolated one.

| Search | 0.4.0 | Per shard |
|---|---|---|
| Two words | 0.20, 0.19, 0.27 | 0.30, 0.29, 0.27 |
| Two fuzzy words | 0.8, 1.1, 1.2 | 5.5, 5.5, 6.5 |
| A phrase prefix | 0.6, 0.7, 0.8 | 3.0, 3.4, 3.5 |
| Two fuzzy words and a facet | 1.1, 1.6, 1.7 | 12.9, 11.9, 14.7 |
| A phrase prefix and a facet | 0.7, 1.0, 0.9 | 6.8, 6.3, 6.9 |

These shards are small, so the work that each repeats probably dominates: compiling, expanding and planning. Large shards were not measured.
The first row's only new work is the classification, and its difference was not traced. The earlier ratios to OpenSearch for fuzzy and
phrase-prefix searches compared unequal work, and have not been measured again.

## What failed

- Each shard first loaded its own part of a cold vocabulary, so one search loaded all of it. `TermExpansionTest` showed that, and the views of a search now share one limit.
- Routing such searches to the coordinator's own row looked safe at level 4. It is not while only some replicas have split a shard, so they are still routed by their query.

## What remains

- While a node serves a child's range from its parent's view, highlights and inner hits use the parent's terms, and the query the child's.
- Without an epoch, a limit that only a `filter` aggregation reaches makes the aggregations apply `min_score` with each shard's statistics, and the hits with the node's.
