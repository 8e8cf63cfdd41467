# The fixed cost of a query phase

## Problem

The 16 query phases of a cache miss cost about 2.3 ms, which is the goal for the whole search. On real machines one took 107 µs with 2 million listings
a node and 120 with 25 million. So most of it is fixed: compiling, planning, looking terms up in about 33 segments, and reading ids.
`personalised` had never been profiled, and cost twice as much as `marketplace`.

## Method

[`QueryPhase.java`](../experiments/fan-out/QueryPhase.java) replays new searches for 8 hits on four shards in process, without result caches. After each 3,000 it applies 469 edits
and refreshes a shard. Figures are the mean thread CPU time in µs, with 4 million synthetic listings. The compared builds ran at the same time on four cores of a
busy shared machine, whose speed drifts by a third, so only figures of one row compare. Each run ends by comparing 100 to 400 searches with Lucene's scorers; none differed.
**Nothing here was measured at 25 million listings, or through HTTP.**

```sh
experiments/fan-out/run.sh 5g QueryPhase load index marketplace 77 4000000
experiments/fan-out/profile-query-phase.sh result 2800m index personalised 77 4000000 55 25 1
```

| Share of the profile before | `marketplace` | `personalised` |
|---|---|---|
| Reading the ids of hits | 12% | 6% |
| Looking up the terms of `terms` queries | | 15% |
| Lucene's rewriting | Under 2% | 8% |
| Merging the sets of a `terms` query | | 4% |

## What each change gains

One run each. Differences under 5% are within the noise.

| Change | Before | After | Cost |
|---|---|---|---|
| Resident ids; `marketplace` | 69 | 59 | 9 bytes a listing |
| With them, lazy exclusions and no rewriting; `personalised` | 185 | 135 | 110 MiB less in all, probably because blocked sellers no longer enter the cache |
| Remembered columns and norm tables, and fewer streams; `marketplace`, `personalised` | 68, 111 | 66, 109 | |
| Merging a union for each segment apart; searches with favourite brands | 171 | 162 | |
| Skipping ties by a segment's lowest routing hash; relevance in `marketplace` | 58 | 54 | Searches by date, as a control, fell from 55 to 52, so no gain is shown |
| Counting to 725 instead of 10,000; `storefront` with 2 million listings | 669 | 639 | A second query if matches are very uneven |
| The same; its category pages | 286 to 397 | 167 to 269 | |

Lazy exclusions and rewriting were not timed apart. By the profiles they save about 23 and 12 µs.
The first version of skipping ties compared the second key of every step, and `personalised` rose from 107 to 116. It now does so only at a tie.

All changes together, in pairs of simultaneous runs. The later build also has other work on the engine from the same period.

| | Before | After |
|---|---|---|
| `marketplace` | 95, 87, 84 | 76, 72, 68 |
| `personalised` | 216, 209, 194 | 147, 144, 131 |

## Designs

**Ids.** Nearly half of their cost was creating Lucene's iterator, and the rest reading through it. Keeping iterators would need no memory, but their
contract forbids going back. Rows of equal width take one cache miss. Ids above 15 bytes stay in Lucene: UUIDs would take 900 MB a node for the same 10 µs.

**Exclusions.** A shopper's blocked sellers are different in each search, so each was looked up in every segment, to reject almost nothing. A column of 16-bit hashes
now answers that, and the terms are looked up at the first equal hash. Two alternatives were rejected on paper. The keyword column of aggregations is limited to 262,144
values a segment. Checking only the final hits in doc values decompresses a block of terms for each hit, which costs about as much as the look-ups.

**The count.** A node counts to its mean share plus four standard deviations. If the sum exceeds the limit, it is a valid lower bound; if no node stopped, it is exact.
Otherwise the nodes that stopped are asked again. Maintained results start with a lower bound nearer the limit, about 11,600 instead of 160,000.

## Not kept, or not built

| Idea | Result |
|---|---|
| Three segments a tier instead of eight | 30 segments instead of 33, and 65 µs beside 59. I expected half as many segments. |
| A starting threshold from the coordinator | Not built. It can only shorten scanning, a quarter of the profile at this size, and conjunctions with few matches read every tier anyway. |
| Smaller resident data, for a fan-out of 8 or 4 | Not built, although it is the only one of these that divides the fixed cost. Ids add 5% to it. |

## What remains

Of `marketplace`: testing candidates 25%, loading and updating cache entries 14%, facets 9%, compiling 9%. Favourite brands and distance decay cost 2.3 to 2.6 times
a plain search, because they read most tiers of a word. Hashes of the brand in tier order, like the [grid cells](conjunctions.md), should remove most of the first.

## Can the tests fail?

| Planted bug | Caught by |
|---|---|
| Hashes are used for a field with several values | `PersonalisedSearchTest` |
| Only the first excluded term's hash is compared | The same |
| Nothing is excluded if the terms' sets do not fit in memory | The same |
| Every tie with the threshold is skipped | The same |
| A long id is read from its empty row | `ExhaustiveComparisonTest` |
| A truncated count is never repeated | `SharedCountLimitTest` |
| A sum that equals the limit is taken to exceed it | The same, but only with two shards a node. With one, a node counted all matches in its first batch. |
