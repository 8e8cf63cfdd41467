# Breaking ties the same way on every replica

## Problem

Lucene breaks ties by document number. Replicas merge segments independently, so their numbers differ, and a second page from another replica, or after a merge, repeats or skips tied hits. Ties are the normal case here: short titles give few distinct BM25 scores, and prices repeat.

## Options

| Tie-break | Equal on replicas | Survives an edit | Survives a split | Verdict |
|---|---|---|---|---|
| Document number | no | no | no | Cheapest; measured below as the baseline. |
| Sequence number | yes | no: an edited document jumps | yes | Not unique across shards, so it needs a second key anyway. Not built. |
| Id | yes | yes | yes | Reads and compares bytes for every tie, and Lucene cannot skip by it. Not built. |
| Routing hash, then id | yes | yes | yes | Chosen. The hash is already indexed as a point and a number for splits; the id is compared only on a collision. |

The same order serves as `_doc`. A 32-bit hash is not unique, and JavaScript rounds a 64-bit key, so the sort value of `_doc` is the id, and `search_after` recomputes the hash from it.

## What it costs

One thread, 2 million synthetic documents in 4 shards and 12 segments, top 24, no total, log-uniform terms, a status filter, on a shared machine at load 6 of 32 cores. Each query ran through `LuceneExecutor` and through Lucene's plain top-k collector, in alternating order. The figures are the range of three rounds' mean CPU time in µs. The executor's figure includes opening its reader and building its hits.

| Search | Document number | Hash and id |
|---|---|---|
| One term, by score | 271–342 | 657–820 |
| Two terms, `and`, by score | 312–318 | 390–399 |
| One term, by price | 537–616 | 615–709 |
| Filter only, first version | 114–139 | 54,397–62,179 |
| Filter only | 20–29 | 295–436 |
| `match_all`, first version | 1,043–1,207 | 34,540–39,153 |
| `match_all` | 527–541 | 233–256 |

The two "first version" rows come from an earlier run.

The wrong guess was that the cost would be a few percent everywhere. With document numbers, a later document never wins a tie, so Lucene skips every block whose best score equals the threshold. With any other tie-break it must visit them. When all scores are equal that is every match, and a filter-only search was over 400 times slower. `QueryNode.hasUniformScore` now detects that case, and the executor then sorts by hash alone, where Lucene skips by points.

The 2.4 times on one-term queries has the same cause and remains. An index sort that ends in the routing hash would make document order agree with the tie-break inside a segment, and restore the skipping; that is untried. The [batch engine](batch-engine.md) has since
replaced this path for most queries; it reads the hash of each document in the best tiers.

## Scores

A tie-break does not help if the scores themselves differ. They do between rows, which group shards differently and hold different numbers of deleted documents. Global statistics would cost a round trip per search. Instead, a search that sorts by score picks its row from a hash of its query, so its pages come from one row without the client sending `preference`. The price is that on three nodes two thirds of such searches go to another node, and that one very hot query loads one row.
