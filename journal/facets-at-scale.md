# Facets at 25 million listings

## Problem

The `navigation` mix was 8 to 14 times cheaper than OpenSearch at [1 million listings](navigation.md), and about 3.3 times
at 25 million. Its three faceted kinds took nine tenths of its time. Numeric columns took 8 bytes a value, while postings
did not fit in memory.

## Roofline

By the generator's distributions, a category page has about 470,000 matches, 2% of the documents. Each is in a cache line of
its own in each column: five facets miss six times, and move up to 384 bytes for 18 that they use. Adjacent values would be
8 MB a search, beside 12 MB of bitmaps, and about 100 instructions a match: 4 to 5 ms. Below that, matches must not be visited.

## Designs

| Question | Chosen | Rejected, on paper unless a figure is given |
|---|---|---|
| Width of a column | Any number of bits, after subtracting the minimum and dividing by the common step. One class and one unaligned load. | A class for each of four widths makes call sites megamorphic, and gives a boolean a byte. |
| Scattered matches | A **projection**: the column for one set's documents, in their order. It is a cache entry, built at the third request. | One row of all facet fields still misses once, and depends on the request's fields. Sorting the index by category serves one field, and slows every merge. |
| Finding a document in a projection | Its rank, from the population counts of the set's bitmap. Only the column changes, so every aggregation and range filter gains. | A scan in ranks would save about a fifth more by the profile, but needs a second kind of batch. |
| Width in a projection | Whole bytes up to 16 bits | Packed reads were 15% of the profile once the misses were gone. |
| Repeated pages | **Summaries**: each large segment's buckets, less the matches deleted since | Whole results last one refresh. Cached matches save only the bitmaps. |
| Finding those deletions | One log for each segment, from the difference of successive live bitmaps | A bitmap for each cached query takes 3 MB. Subtracting all deleted documents needs the whole scan. |
| A deleted minimum or maximum | Count its occurrences, and scan again if a reported one has none left | Rebuilding when any bucket loses an extreme would happen constantly, because most buckets are tiny. |

`post_filter` needed no shared scan: sibling aggregations, `filter` ones too, already get the batches of one.

## What each step gains

`experiments/ReplaySearches.java`: query-phase CPU in ms, one thread, no edits and no deleted documents, on an 8-core virtual machine.
The builds of a table ran side by side. Each cell has three successive phases of 3,000 searches, after one to warm up.

| Build | `navigation` | `filter_facets` | `post_filter` | `sub_aggregation` | Resident MiB |
|---|---|---|---|---|---|
| Before | 8.2, 9.1, 8.3 | 18, 20, 18 | 32, 39, 33 | 27, 29, 29 | 2,741 |
| Packed columns | 7.0, 6.4, 6.6 | 17, 14, 14 | 28, 28, 27 | 19, 19, 22 | 1,976 |
| And projections | 5.7, 5.4, 4.5 | 12, 11, 9 | 19, 20, 15 | 19, 19, 16 | 2,685 |
| And joined batches, fewer branches | 5.3, 6.6, 5.7 | 11, 12, 10 | 18, 24, 20 | 18, 25, 23 | 2,685 |

The last step **gained nothing measurable, and may have lost**: single phases of one build differ by 30%. The kernels after it assume
its longer batches. They count lists by copies of 16 bytes, count ranges in one pass for each bound, and keep statistics in one array.
Those three were not measured apart. The next table was measured later, on the index after three benchmark runs, and its new
build also has changes to text search and the cached intersection of common filters.

| Build | `navigation` | `filter_facets` | `post_filter` | `sub_aggregation` |
|---|---|---|---|---|
| Before | 9.1, 8.8, 7.6 | 20, 20, 17 | 36, 37, 30 | 29, 27, 26 |
| All of the above, and the kernels | 5.3, 4.8, 4.2 | 12, 10, 9 | 14, 14, 11 | 16, 16, 15 |
| And summaries | 4.3, 3.0, 2.6 | 14, 10, 9 | 9.6, 5.7, 4.4 | 4.7, 2.5, 2.4 |

`post_filter` and `sub_aggregation` have about 1,000 distinct filters. `filter_facets` draws refinements from an open set, and
**summaries gained it nothing** in 1,800 searches.

## Result

`bench storefront` on the same machine, with 1,875 edits/s, each run after a restart and 100 s of warm-up. Query-phase CPU in ms,
**one run a column**, with the other changes named above. No checked answer was wrong. "On" includes the result cache, which
answers many searches of a kind that runs alone.

| | Before, caches off | After, caches off | After, caches on |
|---|---|---|---|
| `navigation` | 10.9 | 4.8 | 3.5 |
| `filter_facets` | 25.1 | 10.2 | 12.6 |
| `post_filter` | 40.3 | 10.8 | 3.3 |
| `sub_aggregation` | 26.4 | 11.9 | 0.5 |
| `text_facets` | 15.3 | 5.1 | 3.1 |
| `search_after` | 4.2 | 3.7 | 4.5 |
| `integer_category` | 1.8 | 1.4 | 0.5 |
| `integer_seller` | 1.2 | 0.7 | 0.9 |

With HTTP and fetching the mix takes 5.1 ms without caches, and 4.1 with them. OpenSearch took 59 without caches on another
machine, which gives 11 times. Scaling the earlier 3.3 by the gain here gives 7.5, so the ratio is not settled.

A third of the eligible searches used summaries. `filter_facets` was **24% slower with caches on**. So were kinds without
aggregations in that run, but in process it lost 1 to 17% too: summaries are built for requests that never return.
Building them at the third request instead of the second was not tried.

## Costs

Projections take back the 700 MiB that packing frees, if memory is free; otherwise they compete with postings by frequency of use.
Summaries take up to 2.5% of the heap more, and deletion logs four bits a document. Loading a numeric column reads it twice.

## Wrong guesses

| Guess | What happened |
|---|---|
| Without the misses a match costs 14 ns. | It cost about 35. Instructions were the other half. |
| A column that 16,384 searches have not read is idle. | That is ten seconds of ranked searches. Loading columns then took a sixth of the time of aggregations. The limit is now 262,144. |

## Still slow

A sweep of 72 shapes at 1 million listings, on a busy shared machine with a short warm-up, left 16 below four times OpenSearch.

| Shape | Ratio | Cause |
|---|---|---|
| `keyword+by_price+from_2400` | 2.2 | 43% goes to the ids and objects of skipped hits. A node with all shards could omit them. |
| `long+by_price` | 2.3 | Looking a rare value up in the points of every segment |
| `prefix`, `ids`, `geo_distance`, `long_range` and `date_range`, each `+by_price` | 2.1 to 3.3 | Not profiled apart |

In `search_after` by price and id at 25 million, a third of the query phase reads the ids of the documents with the bound's price.

## Can the tests fail?

| Planted bug | Caught |
|---|---|
| A rank is one too low | Yes |
| Emptied buckets are listed | Yes |
| A deleted maximum stays | Yes |
| An older reader gets the latest deletions | Yes |
| A search that timed out is cached | Yes |
| A segment inside a range matches documents without a value | Yes |
| A filter's key ignores `must_not` | After a change: the clauses had differed in order too |
| A range's bound is rounded down | Not by `ExhaustiveComparisonTest`; `RangeCounterTest` was added |
