# Score functions with bounds

## Problem

Shops multiply the text score by recency, quality, distance and promotion. One `function_score` sent the whole query to
Lucene, which scores every match. The sweep showed 0.8 to 1.4 times OpenSearch's speed on all such shapes. At 8 million
listings, a common word took 0.7 ms plain, and 36 to 91 ms with a function.

## Roofline

A function needs one column value for each candidate: a cache miss of 5 to 10 ns if the misses overlap. A word in 500,000
documents therefore costs at least 2.5 ms however cheap the arithmetic, against a budget of about 0.4 ms. Batches alone
cannot reach the goal. Whole groups of documents must be skipped.

## Designs

The first four were rejected on paper.

| Design | Verdict |
|---|---|
| Tiers by the function's value | The value changes with `now` and with each user's location, so nothing could be cached. |
| Lowest and highest values for blocks of document numbers | Serves only a field that follows the order of indexing. Edits disturb even that. |
| The threshold algorithm over the existing tiers of each sort order | Needs no new data, but a location, or a price near an origin, has no fixed order. |
| A table of bounds for 256 buckets of each column | One outlier puts all other values in one bucket. |
| **Bounds of stored values: for each segment, and for each node of a k-d tree over a set** | Chosen. The tree depends only on the fields. Any monotonic combination of functions is bounded by evaluating it on a node's box. |

- A threshold becomes a least function value, a least text score, and the filters without which a document cannot compete.
  Once only promoted listings can, a scan intersects two bitmaps.
- A document's decay is first bounded from the bits of a double, which interpolate between powers of two, and its distance
  by the gaps to its parallel and meridian. Only the rest pay for `pow` and the haversine, which keep scores bit-equal.
- A missing or negative factor is an error if any match has one, so pruning could hide it. Such a value makes the bound
  infinite, and meeting one hands the search to Lucene, which knows whether the document matches the whole query.
- Under a pure filter, weights give few distinct scores. Those ties are visited in the tiers of the next sort key.
- `min_score` under a `boost` stays with Lucene: its matches depend on the boost, which filters do not know.

## What each step gains

CPU µs for a whole HTTP search with 24 sources and the default total, from `bench-sweep` on an 8-core virtual machine: four
shards, no edits, no result cache, three rounds (Lucene: one). Each column is one server process, and they did not
alternate. The plain row shows the drift.

| 8 million listings | Lucene | Operators and trees | Cutoffs and ties (two runs) | Separate read loop |
|---|--:|--:|--:|--:|
| Common word, plain | 746 | 367 | 463, 321 | 369 |
| with age decay | 41,915 | 329 | 403, 327 | 359 |
| with quality | 35,871 | 676 | 741, 673 | 608 |
| with age, quality and promotion | 62,300 | 1,000 | 1,130, 1,048 | 1,095 |
| with distance decay | 90,650 | 4,290 | 3,300, 3,950 | 2,632 |
| Category with age, quality and promotion | 29,175 | 479 | 638, 676 | 562 |
| Category with distance decay | 33,992 | 2,206 | 1,656, 2,329 | 1,651 |
| Category with two filtered weights | 9,440 | 2,055 | 1,512, 1,383 | 1,356 |

At a million listings, ties took a category with `boosting` from 1,103 to 354, and the read loop one with `min_score` from
1,397 to 784.

| Trees, before the read loop | None | Terms from 16,384 documents (kept) | From 2,048, and tiers from 384 |
|---|--:|--:|--:|
| Common word, plain | 509 | 321 | 627 |
| with age decay | 678 | 327 | 450 |
| with quality | 885 | 673 | 842 |
| with age, quality and promotion | 1,319 | 1,048 | 1,335 |
| with distance decay | 5,651 | 3,950 | 2,921 |
| Category with age, quality and promotion | 882 | 676 | 595 |
| Category with distance decay | 6,873 | 2,329 | 1,547 |
| Resident MB | 713 | Not comparable | 938 |

I expected the trees to be the main gain. They clearly pay only for distance. For the rest, the existing text tiers with one
bound for each segment do nearly everything: the best tiers already hold enough recent or good listings. Smaller trees would
help distance further, but cost memory for every combination of fields, so the higher limit stayed.

| A million listings, OpenSearch's CPU over ours (worst round) | Words | Category |
|---|--:|--:|
| Plain | 4.1 (3.8) | |
| Age decay | 4.1 (3.7) | 11.7 (10.0) |
| Distance decay | 4.0 (3.5) | 8.5 (8.2) |
| Filtered weights | 4.0 (3.7) | 4.2 (3.8) |
| Age, quality and promotion | 5.6 (4.1) | 10.0 (9.8) |
| `boosting` | 5.1 (4.4) | 6.9 (5.7) |
| `min_score` | 3.1 (2.7) | 2.8 (2.6) |
| `distance_feature` | 4.5 (4.2) | 10.2 (9.9) |

There, ranked words cost 1.1 to 1.6 times plain ones. **At 8 million the goal of twice is missed** for a common word with
three functions (3.0) or distance (7.1). `min_score` misses 4 times OpenSearch, because its total needs scores too. Nothing
was measured at 25 million.

## With edits flowing

The `storefront` scenario at a million listings, without result caches, in CPU µs for a search. Each run matched exhaustive
evaluation on 500 searches.

| | First run | Second run, after a restart | OpenSearch, one run |
|---|--:|--:|--:|
| `ranked` mix | 2,451 | 798 | 4,666 |
| `text` mix | 3,073 | 1,231 | 5,277 |
| `navigation` mix | 15,219 | 936 | 6,937 |
| `plain` | 784 | 578 | 3,050 |
| `full_ranking` | 1,679 | 774 | 4,741 |
| `ranked_category` | 23,137 | 628 | 11,702 |

Even the second run misses the goal of 8 on the mixes, with 5.8 for `ranked` and 4.3 for `text`. **The first is unexplained.**
It used the same build, directly after loading, in a process that had served sweeps of two other indices. Recompilation and
a full resident cache are guesses; no profile of it exists. The [probable cause](resident-memory-pressure.md) was found later.

## Costs

| Cost | Measured |
|---|---|
| Memory | At a million listings, 30,000 plain searches left 254 MB resident. As many again with an age decay added 55 MB, with three functions 40, with distance 37, in categories 33, and with a sloppy phrase 54. Those include 8 MB for each column, and the postings of new words. |
| Indexing | Nothing more is written, except one term for a `rank_feature` field. Before a large segment is published, it builds the trees and position masks in use. That time was not measured. |
| `marketplace` searches | The query phase took 72, 84 and 113 µs before, and 66, 116 and 116 after, in process on a static index of a million. A build in between took 54, 95 and 95. The builds ran at the same time, and the last has other changes too. The noise would hide a slowdown of a fifth. Through HTTP with edits it was worse: 141 to 373 before, 265 to 455 for the build in between. |

## Wrong guesses

- The first measurement showed no gain at a million listings. It ran just after a start, and measured the compiler and term loads.
- Decoding a value inside the loop that reads it seemed free. It was the largest item in the profile of `min_score`, probably
  because its calls kept the cache misses from overlapping.
- The feature queries first gave right answers with no operator at all, by falling back. Only the test that asserts which
  engine ran noticed.

## New queries

`rank_feature` reads doc values, truncated as Lucene's `FeatureField` would, so it shares these bounds. `RankingTest` compares
all scores with Lucene's own feature queries. Of 26 requests with the two queries and `rescore` on one shard, 25 had exactly
OpenSearch 3.5's scores. It refuses the other, `log` with a negative impact.

`rescore` ranks the larger of its window and `from + size` on each node. Ranking the window and a further page would make pages
consistent, but a stage that lowers scores would then push its own hits off the first page, unlike in OpenSearch.

## Can the comparison fail?

Each of these was planted alone. `ExhaustiveComparisonTest` caught the first seven, and `RankingTest` the last.

1. A decay's bound ignores documents without a value.
2. The bound of a power is 3% lower.
3. Longitudes ignore the date line.
4. A factor is bounded by its highest stored value alone.
5. The bound omits the value 1 of a document that no function applies to.
6. A node takes the bounds of one child.
7. The documents after the last tier of ties are skipped.
8. An invalid factor is bounded by 0, which hides its error.
