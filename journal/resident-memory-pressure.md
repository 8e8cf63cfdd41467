# Searching when resident memory is full

## Problem

An evicted column sent its searches to Lucene. In [one storefront run](ranking.md#with-edits-flowing), navigation and ranked
categories also cost twice OpenSearch until a restart, and a sweep counted fallbacks that nobody had explained.

Full memory is the normal state: with 25 million `storefront` listings and a 16 GiB heap, 11,000 searches fill it.

## Causes

| Guess | Result |
|---|---|
| The code cache fills | Not seen. After a sweep and a storefront run, a node had used at most 47 of 242 MiB. |
| The Vector API runs boxed | The batch engine does not call it. |
| Evicted columns | Real, but smaller: with half of all searches on Lucene, the mix cost four times as much. |
| **Trees and tiers are built, refused by the cache, and built again** | The large one. At 25 million listings `ranked_category` took 173 ms with no counted fallback, and now takes 7.4. OpenSearch took 95 and 146 ms through HTTP on another machine. |

Caffeine decides on admission after the value exists. A tree costs many scans to build, so a refused one is far worse than none.
Formerly busy entries made it last: in `EntryEvictionTest`, 30 newly busy keys took 1,533 loads to replace them, and a cycle over
300 keys, of which 100 fit, took 11,565. They now take at most 90 and 100.

The original event has this signature, but **it was not reproduced at its own million listings**. A sweep followed by a
storefront run in one process with a 1.5 GB heap left `ranked_category` at 1.2 ms. In process, a switch to a second index
recovered within 4,000 searches. So the attribution is an inference.

All 25 query fallbacks logged in a sweep came from clauses that Lucene evaluates. Five were sloppy phrases that repeat a common word.
Twenty were plain `filter` aggregations beside such a clause, which were wrongly required to have a small cover of their own. Both now stay in the
engine. Phrases with two repeated terms still go to Lucene, whose grouping of repeats depends on the first document it reads.

## Design

| Part | Choice | Rejected |
|---|---|---|
| A column that does not fit | Each batch is read from doc values into the layout of a resident column, with a row for each document. The loops are the same for both. A keyword keeps only the codes of its ordinals. | An interface call for each value, which would slow the resident case. Not built. |
| Tiers, trees, ties and positions | Under pressure they are built at the fifth request, if the table would keep them. Until then the set is scanned. | The second request, which was a tenth slower; see below. |
| Eviction | The longest mean interval between uses, among eight sampled entries. Time is counted in searches, so an unused entry ages by itself, and tests are deterministic. | Caffeine, which cannot be asked in advance. Weighting victims by the root of their size; see below. |
| Columns against entries | A column that is idle for 16,384 searches yields while entries lack memory. A closed index frees its entries at once. | |

Keyword columns also reserved four bytes for each code while holding one or two. They now reserve what they hold, and outrank numeric columns.

## Measurements

`experiments/ReplaySearches.java` runs the same `storefront` searches on one thread, without edits, and does not check their answers.
Figures are CPU µs for a query phase, over searches 3,001 to 6,000 after an empty cache, so they include many first loads.

A million listings in 35 segments, whose data takes about 310 MiB. Three runs, with both builds side by side, on a shared
machine at two to three times its capacity.

| Budget, MiB | Before | After | On Lucene, before | After |
|--:|---|---|--:|--:|
| 1,000 | 1,090, 1,179, 1,159 | 939, 991, 1,240 | 0 | 0 |
| 200 | 1,745, 1,808, 1,931 | 1,299, 1,179, 1,202 | 0 | 0 |
| 100 | 3,184, 3,161, 3,409 | 1,625, 1,777, 1,828 | 8% | 0 |
| 50 | 4,531, 4,608, 4,971 | 2,667, 2,901, 2,708 | 52% | At most one search |
| 25 | 5,429, 5,415, 5,687 | 3,494, 3,768, 3,955 | 89% | 7% |

| One run each at 100 MiB, over searches 4,001 to 8,000 | Mix | `distance_decay` | `ranked_category` | `post_filter` | `sub_aggregation` |
|---|--:|--:|--:|--:|--:|
| Before | 3,815 | 5,196 | 3,177 | 18,446 | 15,087 |
| Numeric doc values, admission and eviction | 3,007 | 2,431 | 1,388 | 13,996 | 15,333 |
| Also keyword doc values and priority | 2,063 | 2,067 | 1,450 | 3,456 | 3,157 |

25 million listings with a budget of 4,500 MiB, on an 8-core virtual machine. One run each, side by side. None had a memory fallback.

| | Mix | `plain` | `full_ranking` | `ranked_category` | `search_after` |
|---|--:|--:|--:|--:|--:|
| Before | 30,598 | 14,329 | 27,680 | 173,370 | 62,338 |
| **After** | 13,357 | 7,394 | 8,357 | 7,362 | 16,531 |
| Building at the second request (`MIN_REUSES_TO_BUILD_UNDER_PRESSURE` = 1) | 14,785 | | | | |
| Victims by interval × √(bytes + 100,000) | 15,871 | | | | |

## What remains

At that size the data of this workload does not fit, and loading postings again is about a quarter of the query phase. Most of that
is the constructor of `Postings`, which reads a norm for each document. Smaller postings and columns would help more than another policy. While memory is free,
optional data is still built at its first request, which makes a cold node slow and fills it with data that is used once.
