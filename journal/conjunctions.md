# Conjunctions, geo filters and rare terms in the query phase

## Problem

A search runs 14 query phases, which took 240 µs each without edits and 290 to 340 µs beside them. That alone exceeds the
goal of 3.5 ms. The [roofline](batch-engine.md) is about 50 µs.

## Method

Unless a figure says otherwise, it is the thread CPU time of `SearchExecutor.execute` in a replay in process, on one 8-core
virtual machine: 25 million synthetic `marketplace` listings in four shards and about 35 segments, eight of them large.
Between rounds of 3,000 searches it applies 469 edits and refreshes one shard, as at 12,000 searches and 1,875 edits a
second. Merges run concurrently. A search asks for 8 hits, as in a row of 16 nodes, and one that repeats within a simulated
second is skipped, as by the result cache. Each run ends by comparing about 1,400 searches with Lucene's scorers; none differed.
The replay depends on the benchmark's reference generator, and is not in this repository.

The host drifts: one build measured 138 and then 158 µs. Later comparisons therefore ran two builds **at the same time**,
with four threads each.

| Profile before | µs of 193 |
|---|---|
| Testing candidates against terms, filters and deletes | 89 |
| Loading postings, and updating cache entries after refreshes | 28 |
| Facets | 19 |
| Bounds of tiers, and their queue | 13 |
| Compiling and rewriting the query | 8 |
| Reading the ids of hits | 6 |

## Designs for conjunctions

A conjunction with few matches reads every tier of its rarest term, and each candidate is a cache miss in another term.
All but the last were rejected on paper.

| Design | Verdict |
|---|---|
| Gather with the Vector API | The loop already has no branch. It waits for memory. |
| Cache intersections of pairs, or a query's best hits in old segments | Only a third to a half of the searches repeat, and they are the cheap ones. Scores change with every refresh. |
| A 32-bit Bloom filter of the document's terms beside each posting | 7% false positives, which cost more than the scan. |
| The same with 64 bits | About 1%, but reads 8 bytes a candidate. |
| **The same, bit-sliced** | Chosen. A term sets five bits, so it reads five *bits* a candidate, sequentially, without vector code. |

The slices are in tier order, so they serve both one tier and a whole term. Sorts by value, counts and facets use them too.
A repeated term is added under a second hash. That splits each tier of documents that repeat *some* word into the few that
may repeat a word of the query, and the rest, whose bound is then exact. Small tiers are combined into batches that grow
from 1 to 64 candidates, and a segment has one step in the queue instead of one for each tier.

## What each change gains

| Change | Effect, one run each | Memory |
|---|---|---|
| Bloom slices, with the split and combined tiers (not measured apart) | Mix 193 to 133 µs. Three words by relevance 225 to 105; one word, as a control, 98 to 102. | 1.1 GB |
| A hash table of terms, with the postings of rare ones | Looking terms up: 11.6% of the profile to 6.1% | With the next, 0.4 GB at most |
| Cache entries keep the sizes of their values, in arrays without a type check | Carrying values over a refresh: 4.5% to about 1.5% | 8 bytes a segment and entry |
| No Lucene rewriting of filtered conjunctions | Compiling: 7.1% to 3.9% | |
| Insertion into a short sorted list of hits | Offering hits: 4.2% to 3.9%, which is within the noise | |
| Grid cells in tier order, instead of the location column or Lucene's points | `nearby` with one word: 7.0 times an unfiltered word to 2.4 times | 2 bytes a posting |

Together, with the concurrent work on columns, facets and postings; three pairs of simultaneous runs, with G1:

| | Before | After |
|---|---|---|
| Mix, µs | 222, 218, 193 | 120, 119, 110 |
| First pair: relevance, filtered, newest, browse | 191, 238, 142, 114 | 98, 116, 94, 87 |
| First pair: cheapest, seller, nearby, faceted | 174, 125, 629, 1,085 | 123, 78, 189, 752 |
| Resident data, MiB | 2,955 | 4,080 |

In one further pair, the new engine took 127 µs with Shenandoah beside 122 with G1.

**Real nodes are slower than the replay.** A row of 16, before the grid cells, measured 145 µs without edits and 175 beside
them, against 240 and 290. One node alone returns 24 hits and fetches them, and shared its machine with the generator. At 3,500
searches and 1,875 edits a second, two minutes after its start, three windows took 393 to 423 µs before and 303 to 319 after.

## Scarce memory

With 3,000 MiB for resident data, the first version was slower than none. Entries were evicted by frequency alone, so slices
displaced the tiers of sorts, which are a twelfth of their size and save more. A key now states how often it must be used.

| Eviction; one pair each | Mix, old engine beside it | Browse, old engine beside it |
|---|---|---|
| By frequency alone | 336, 266 | 1,096, not read |
| Prefilters need 32 times the use | 217, 242 | 293, 195 |
| And leading tiers of sorts an eighth (chosen) | 209, 240 | 169, 187 |

No other ratios were tried.

## Cold starts

The new data must be loaded too. After a restart of all its nodes, the row took about 45 s to serve 5,000 searches a second,
instead of 25 s. I suspected these loads, but the cause proved to be a trial of Shenandoah.
`experiments/nonblocking-column-loads.patch` lets searches do without the Bloom filters and the term table
while another thread loads them. Four starts of one node under 2,000 searches a second, alternately without and with it,
rejected 24,300, 17,800, 14,300 and 14,300 searches. That shows no gain beyond the trend, so it was not kept.

## Wrong guesses

- **Overlapping the misses of small batches and of segments would save 10 µs.** Reading ahead the words, deletes and sort
  keys of a batch, and the tiers, slices and table slots of all segments, gave 114 µs beside 112. A loop of independent loads
  still took roughly 50 ns for each, so page walks probably limit it, and only touching fewer pages helps.
  The code is `experiments/software-prefetch.patch`.
- **Folding deletes into the `status` filter is a large gain.** It gave 109 µs beside 112, for a bitmap that is rebuilt after each
  refresh outside the memory accounting. Not kept: `experiments/live-set-cache.patch`.
- **New segments cause the loading.** Nearly half of it was the first search of a rare word in the large segments.
- **Large tiers of ties dominate one-word searches.** All large tiers took 6 µs of 133, most of it for geo filters.

## What remains

Of about 112 µs: facets 14, loading and entry updates 24, candidates 33, slices 8, ids 6, compiling 4, and many items under 3.
Not built: resident ids (275 MB for about 5 µs), and merging new segments sooner (about 20 of the 35 are under 10,000
documents; by estimate, it would cost half as much in merges as it saves).
