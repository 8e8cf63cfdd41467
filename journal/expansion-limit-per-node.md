# The expansion limit applies to a node

**Release 0.4.0 returned fewer fuzzy and phrase-prefix hits than OpenSearch with the same number of shards. [Each shard now has its own expansions](expansions-per-shard.md).**

## Problem

In [the parts mix](untuned-parts-mix.md#answers), 8 of 50 fuzzy and 13 of 50 phrase-prefix totals differed from OpenSearch's.

## Cause

Cedarline applies `max_expansions` (50) once, to the terms of all shards that a node searches. OpenSearch applies it to each shard. Rare terms differ between
shards, so four shards reach up to 200 terms, and fewer rare terms precede a common one in each. Both systems prefer earlier terms in term order, not more frequent ones.

Each server had one node, 4 shards and the same 149,799 `storefront` listings (seed 90417), without edits. The OpenSearch 3.5 index was also merged to
one segment a shard, and shrunk to one shard with one segment. Each cell counts the exact totals that differed in 100 searches. With the default limit, Cedarline's was always the lower.

| Search | 4 shards as loaded | 4 shards, merged | 1 shard, merged | 4 shards, `max_expansions` 1,000 on both |
|---|---|---|---|---|
| `spelling_fallback`: fuzzy, two fields | 13 | 13 | 0 | 0 |
| Fuzzy `match` on `title` | 9 | 9 | 0 | 0 |
| `reorder_search`: phrase prefix and `ids` | 25 | 17 | 0 | 11 |
| Phrase prefix alone | 37 | 37 | 2 | 12 |

One phrase prefix had 325 hits against 21,768 on the four merged shards, and one fuzzy search 253 against 4,286. OpenSearch's single shard also gave 325 and 253.
The earlier guess, that the order of segments causes the phrase-prefix difference, was mostly wrong: merging removed 8 of 62 differences.

Two remainders are not confirmed. The two differences from one shard are one hit each, probably because terms of deleted documents still count in Cedarline's unmerged segments.
The phrase prefixes that differ at 1,000 probably have more than 1,000 terms.

## Options

The first was built later. None had been measured when this was written.

| Option | Expected effect |
|---|---|
| Expand in each shard, and evaluate each shard with its own terms | OpenSearch's behavior, independent of placement. A node then needs a query for each shard, where it has one today. |
| Search for the union of each shard's terms | At least those hits with one query. Three words in two fields on four shards can give 1,200 clauses, so the limit of 1,024 must count per shard. |
| Prefer frequent terms, by the epoch's statistics | Keeps 50 terms and finds common words, but loses rare ones that OpenSearch finds. |

The CPU ratios against OpenSearch for these shapes compare unequal work wherever the limit is reached.

## A fourth mix

A model that had not read the engine wrote 15 kinds of search of an online supermarket. It had read the parts mix and its results, and a list of the shapes known to be slow. **The mix has not been timed.**

On the listings above, all 750 responses (50 of each kind) had the totals, aggregations and sort values of OpenSearch's single shard. Against four shards, only the fuzzy kind
differed in those, with 7 lower totals and 6 shorter pages. Scores differed in the six kinds that score text. Against the single shard, the 24 differences that were read were at most 0.1%,
probably because the epoch's statistics cover slightly different documents.
