# Term statistics in epochs

## Problem

Each node scored with the statistics of the shards that it searched. They count deleted documents, so a merge or another replica changed scores between
two pages ([J19](bugs/J19-pages-by-relevance.md)). And no node could say what score a changed document has, which a result that the log keeps current needs.

## Options

No alternative was built. Their figures are computed for 400 million listings on 48 nodes.

| Where the statistics come from | Cost | Verdict |
|---|---|---|
| A first round of each search, as in `dfs_query_then_fetch` | 16 more requests a search, and scores still change with every edit | Rejected |
| A table in the cluster state | Durable, and switched by consensus. But 6 MB for each index would be part of every stored state, and of each change of that index | Rejected |
| A table in each shard's log | 192 copies, and shards switch at different times anyway | Rejected |
| Terms that are counted on first use | No bound on memory, and an epoch would need snapshots that stay open for a day | Rejected |
| **A table in memory, named by each search** | A node that lacks it must download it. A full restart changes scores | Chosen |

The chosen design needs no consensus. An id names one immutable table, and a node answers only with the table that the query names. Two publishers, as in a
partition, only waste work: ids grow with the time at which collection began, and the highest prevails.

Activation has two phases. With one, the first coordinator to switch would be refused by every node that is still downloading.

## What the table holds

- **A share for each field**, not one cutoff for all. Under one cutoff, every term of a field with 1,000 documents would get a default frequency above its field's
  document count, and so a negative weight.
- **Ties are dropped together.** A field of unique values then takes no space, and the result does not depend on the order of terms.
- **64-bit hashes**, in a sorted array. Two of 520,000 terms collide in about one epoch in 100 million, and then share a frequency.
- **Deleted documents count.** Counting only live ones reads all postings instead of all terms. An epoch is fixed either way.
- Shards report only their most frequent terms, so a term near the cutoff can be undercounted. It is never counted below the default.

The first rule for a new epoch compared each field's document count. That was wrong: the children of a split share segments, so the count doubles, and falls
again once they are rewritten. Each split would have begun two epochs. The count is now scaled by each shard's share of live documents.

## Scoring

Overriding `termStatistics` and `collectionStatistics` in Lucene's searcher was the first plan, and is not enough:

| Query | Problem | Solution |
|---|---|---|
| Synonyms, and phrases with synonyms | Lucene leaves out the terms that the reader lacks, so the score depended on the other documents | These get a similarity with fixed statistics of all their terms |
| Fuzzy, `cross_fields` | They pass a blended frequency, which the override would replace | The same, with a frequency that is blended from the epoch's |
| `rank_feature` without `pivot` | It read the mean from the reader | It reads the field's totals from the searcher |

`EpochScoringTest` scores ten documents alone and among 2,500 others, with both engines, and requires equal bits.

The expansions of fuzzy terms and phrase prefixes still come from a node's own terms. An epoch has only hashes, and a new term must match at once.

## Checking

`bench` bounded scores by all statistics that a node could have. An epoch's default frequency lies outside those bounds, so `bench` now reads the epoch's values from
`_term_statistics`, and its bounds become one number. It does not check those values; `EpochScoringTest` compares a complete epoch with the live statistics of the whole index.
