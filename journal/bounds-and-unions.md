# Bounds for strings and ties, and cheaper unions

## Problem

[A third mix](untuned-parts-mix.md) took 4.1 times less CPU than OpenSearch, where the goal is 8. Profiles of 44 kinds of search showed full scans where a bound was known,
and general structures where arrays suffice. Beyond those, the profile of each mix is flat: few parts take more than 5%.

## Changes

Mean CPU milliseconds of the query phase, from `experiments/ReplayRequests.java` with the aggregation cache on: 8 million listings in about 120 segments, no edits, one kind at a time.
These are single runs on a busy machine, in which kinds that no change addresses moved by up to 40%. No change was timed alone; the profile attributes each gain.

| Change | Kind | Before | After |
|---|---|--:|--:|
| A list of up to 2,048 keywords is looked up in the resident term tables. | `bill_of_materials` | 3.0 | 0.9 |
| `extended_stats` uses the aggregation cache. | `category_page` | 24.9 | 11.2 |
| The string of `search_after` and that of the worst hit become ordinals in each segment. | `catalog_export` | 49.0 | 26.6 |
| A list of numbers takes common values from cached sets, interleaves its binary searches, and uses `SetBuilder`. | `following_feed` | 6.8 | 4.2 |
| Tied scores visit segments by their lowest second key. | `typeahead` | 22.2 | 15.3 |
| Cached keyword counts stay arrays, instead of becoming buckets. | `ranked_results` | 16.1 | 14.3 |
| Ties are rejected by the second key before later keys are read. | `within_results` | 5.5 | 4.1 |
| Only ties at the cut read strings before the end. | `crawler_page` | 6.3 | 5.9 |
| Small loads reserve memory in steps. One thread cannot show the contention that this avoids. | `spelling_fallback` | 21.7 | 20.8 |
| Points in time and scrolls use the batch engine. | Not measured | | |

Points in time were kept on Lucene so that their segments could not displace current data. That can now happen, by frequency of use, and alternating with a current search
reloads a shared term in their differing small segments. They do not use the aggregation cache, because their old deletions would restart its logs.

## Whole mixes

The same method with 2,000 requests of warm-up and 2,000 timed, without `manufacturer_page`. Commits `010f1f61` and `1db9d732` alternated; the latter has other work on the engine too.
Time ran out before three pairs of each. Hits, scores, sort values, totals and aggregations were equal in every run.

| Mix | Before, 4 GB resident | After | Before, 1.6 GB resident | After |
|---|---|---|---|---|
| `parts` | 10.5, 12.0, 11.9 | 9.6, 10.3, 9.9 | 12.9, 17.6 | 12.4, 16.8 |
| `resale` | 11.7, 13.0, 13.1 | 10.9, 12.5 | 12.0, 16.1 | 12.6, 16.2 |
| `holdout` | 13.7, 14.6, 15.4 | 11.1, 13.6 | 12.9, 18.4 | 13.0, 16.1 |

With 4 GB, a pair gains 3 to 19%, about as much as one build varies. With 1.6 GB there is no clear gain: evicted value tables send lists of numbers to Lucene, a fifth of the parts mix.
The goal of 8 times is missed. Nothing was measured through HTTP against OpenSearch after these changes, or at 25 million listings.

## Wrong guesses

- I expected the gains of single kinds to add up in a mix. A kind that runs alone repeats its keys sooner and has all the memory.
- `instant_results` took 221 ms after 30 requests of warm-up, and 98 ms after 100 and other fuzzy searches, with more memory. In the short run, 39% was loading the vocabulary
  and Lucene's expansion meanwhile. It still misses 50 ms: 43% is `BoundScan`, 35% facets, and 19% expansion.

## Not built

- A prefix or a fuzzy word that is new still reads postings in every segment: about half of `instant_search` and `spelling_fallback` in these short runs.
- `BoundScan` counts `dis_max` as a sum, and so reads the description's postings even where the title decides.
- A case-insensitive term or prefix runs an automaton in each segment, three quarters of `part_number`. If a term table knew its alphabet, most would be plain look-ups.
- Highlighting, and `collapse` with `inner_hits`, are unchanged.

## Can the comparison fail?

`StorefrontShapesTest` and `AggregationCacheTest` caught eleven of twelve planted bugs: an ordinal bound off by one, the wrong end for an id outside a segment, a segment bound without missing values,
a bound that skips every tie, a list without its common values or its first keyword, deletions that were added, values in place of squares, a point in time in the aggregation cache, a dropped equal
second key, and unsorted ties at the cut. They missed duplicates in a short union, which `SetBuilderTest` now catches.
