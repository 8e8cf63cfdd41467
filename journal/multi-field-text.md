# Text searches over several fields, with a total

## Problem

With 25 million `storefront` listings, `plain` (all words in `title^3` or in `description`, two filters, a total up to 10,000)
took 5 ms in the query phase, and `synonyms` 27. OpenSearch took 9 to 14 ms for a whole `plain` search, on another machine.

The first guess was that postings were loaded again and again. That was the smaller part: with `plain` alone its data fit, and it
still took 3.4 to 4.2 ms. The profile showed that every candidate of both fields was tested against the terms of both fields, once
for the hits and again for the total.

## Roofline

One probe of a bitmap that is not cached costs 1.4 ns if candidates are 16 documents apart, 5 ns at 200, and 20 ns at 3,000.
Two other loop shapes gave 15 to 19 ns for the last, so the cost is the cache miss. A tier is sparse, so its candidates cost about
four times those of a scan in document order. An exact total needs the whole intersection in both fields: about 70,000 probes, or 0.35 ms.

## Results

CPU µs for a query phase, from `experiments/ReplaySearches.java` on an 8-core virtual machine: one thread, no edits, answers unchecked,
a budget of 6,550 MiB. The whole mix ran 24,000 searches, and then three timed phases of 4,000. The ranges cover those phases, in one
process before and two after. Up to three processes ran at once, only partly overlapping, and the host drifted by a quarter. "After" includes
the work on columns and aggregations of the same period.

| Kind | Before | After |
|---|--:|--:|
| `plain` | 4,960-5,288 | 1,263-1,531 |
| `synonyms` | 24,001-29,019 | 5,138-5,437 |
| `sloppy_phrase` | 10,277-20,539 | 3,368-4,021 |
| `cross_fields` | 4,868-4,958 | 1,777-1,989 |
| `deep_text` | 5,227-6,204 | 1,840-2,458 |
| `age_decay` | 5,395-5,673 | 1,521-1,764 |
| `full_ranking` | 7,089-8,945 | 2,344-2,841 |
| `distance_decay` | 7,866-8,744 | 2,322-2,666 |

## What each part gains

Each is one run. "Interleaved" means that one process ran the same searches with and without the part, in rotation.

| Part | Gain |
|---|---|
| A disjunction is scanned branch by branch. The count runs first, and if it is complete, its matches are ranked. A tier is filtered only by the clauses that can reach the page, and optional clauses are scored only for documents that still can. | Measured only together: `plain` from 3,400-4,200 to 1,700-2,100, after a longer warm-up. |
| The cover is ordered by weight, not by size. A word that was rarer in descriptions came first, so its bounds included the whole title score. Also, a long posting list takes the column's lowest norm instead of reading each. | Together: `plain` from 1,730 to 1,074 on the same searches. Scanning tiers fell from 37% of the profile to 6%. |
| Rare synonyms of the other words join the cover, so that later bounds need not assume all synonyms at once | `synonyms` 4,049 to 3,698, interleaved |
| `SelectiveScan`: assume that the page is above every description's score, scan the titles in document order, then check the assumption | `synonyms` 4,464 to 3,698, interleaved. Its use without a total was tested, but not timed. |
| Once a window has few candidates left, further sets are probed, not intersected | `synonyms` 4,178 to 3,698; `cross_fields` 1,470 to 1,204, interleaved |
| One cached intersection of the filters that most documents match | `plain` 1,182 to 1,044; `integer_category` 2,485 to 2,048, side by side |
| A count with `min_score` skips fields and segments that cannot reach it | With the intersection: `plain` with `min_score: 8` from 3,077 to 983. Single words with few matches fell from 29,900 to 860. |
| No array beside an exact bitmap; packed frequencies | Description postings above 3 MB a term: 1,762 to 927 MiB |
| A short field's norm and highest frequency share a byte | One byte a document. Not timed. |
| One tree for each tier that searches reach, instead of one for all of a term's tiers | Trees of terms: over 100 MiB to 11 MiB. No measured change in the mean. |
| Position masks are built at the third request | No measured change in time. Masks under 3 MB a term: 79 to 33 MiB, in runs of different lengths. |

Counting first costs up to 256 KiB of recorded matches for a search.

## Rejected

| Option | Result, interleaved |
|---|---|
| `SelectiveScan` for every query over several fields | `plain` 1,048 to 1,120; `sloppy_phrase` 2,858 to 2,999. One leading term has tight bounds, so with a total it runs only for several. |
| Letting it score 32,768 matches instead of 8,192 | `synonyms` 3,812; `sloppy_phrase` 3,529 |
| Filtering recorded matches before they are scored (`experiments/prefilter-recorded-matches.patch`) | Within 4% either way |
| Uniting synonyms in windows from one document in 200, instead of 512 | Within 3% |

## What remains

`plain` reaches 1 ms alone, but not in the whole mix, which still fills the resident memory. Planning, which loads the postings, is now about
6% of that mix. Not tried: 16-bit postings within blocks, and smaller coarse bitmaps for long fields, each of which would save about a
quarter of the sparse postings; probing Lucene's postings for a term that only verifies a few candidates. A deep page spends 17% reading the
ids of hits that it skips.

## Can the comparison fail?

`MultiFieldComparisonTest` runs each request with three limits of the total. It caught each of eleven planted bugs:

- a scan by branches ends after its first range, or its merge keeps duplicates;
- an incomplete recording is ranked, or the assumption of `SelectiveScan` is not checked;
- a second synonym is required too early, a phrase's terms are not intersected with those of the best field, or a tie breaker is ignored;
- the rounding margin of a clause's minimum has the wrong sign, or `min_score` narrows too far;
- an intersection has only its first operand, or the packed frequency is always 1.
