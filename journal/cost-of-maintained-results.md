# What maintained results cost, and what keeps them

## Problem

[Maintained results](maintained-results.md) had shown no gain, and one run of 25 s was 40% worse. Timed alone and warm, the same code
won: on 16 machines of 4 cores, with 32 million listings and 2,400 edits a second, `auto` served 9,300 searches a second and `off` 5,750, in
one run each. It had 41% hits after 1.7 million searches. The short runs were taken while the JIT compiler was busy: after 150 s it
still took 1.5 of 3.6 cores on four local nodes. That is the likely cause of the loss, but it was not shown.

A miss costs about 5 ms on those machines, so one point of hit rate is worth 50 µs a search. The open risk was the owner's one thread at
30,000 edits a second.

## Matching

`experiments/TimeMaintenance.java` gives one of 48 owners its share of 36 million `marketplace` searches, which is 302,655 results.
It reports thread CPU time for three rounds of 90,000 changes. The machine was shared, and the pages are synthetic.

| Each adds to the last | Evaluated for each change | Matching, µs | Kept |
|---|---|---|---|
| A 64-bit signature of the required terms | 29.1 | 35.0; 34.3; 32.2 | |
| Four 16-bit fingerprints instead; batches in LZ4 | 23.2 | 27.6; 27.2; 26.5 | Yes |
| One required range in the list: of a number, or the latitudes of an area | 3.4 | 10.3; 9.2; 9.1 | Yes |
| No evaluation of an old version that is no hit | 3.4 | 9.5; 9.3; 8.6 | No |

Updating pages adds 1.4 µs, so an owner needs a third of a core where it needed a whole one. LZ4 takes about 1 µs of that, and cuts a change from 472 to 213
bytes, which every owner receives. About 16 hash lookups and 3.4 evaluations of ten cache misses each put the floor near 5 µs.

The first guess, that the signature's false positives were the cost, was wrong. Most candidates had all their terms, and differed in
their price range or location.

## A hit

A profile of the 16 machines gives 350 µs a search on the HTTP threads, edits included. Parsing takes 39 of them, and rendering 16. Writing to
the socket takes 58, and about 130 are reads and wake-ups outside the handlers. The hop to the owner adds two sends and two wake-ups, so the floor of a
hit there is about 300 µs. Tens of microseconds would need batches, but one node has only 20 to 40 hits a second for each other node.

| Option | Saves for each search, by calculation | Built |
|---|---|---|
| The owner looks up the unparsed body, and sends its stored bytes | About 40 µs at 70% hits | Yes. It was not timed alone. |
| The owner stores rendered JSON, and the receiver parses nothing | At most 38 µs, or 2% | No. A page would be stored twice, because updates need its sort values. |
| The receiver keeps the owner's answer for the rest of its lease | 7% of the hops | No. Refreshes would have to revoke through two nodes. |
| The receiver maintains copies of the busiest results | A loss | No |

Broad searches are both the busiest and the most often matched. A category page gets 150 matching edits for each request that reaches one node, so a
copy costs more than its hops. Nor would copies help after the loss of a zone: the busiest results return after one miss each, and the
long tail is what takes minutes. A body that arrives 32 times a second is still maintained where it arrives.

## Fewer misses

| Change | Effect |
|---|---|
| Up to three spare hits from what the nodes sent anyway, and facets that outlast edits of other fields | 244 dropped results instead of 585, after 37,000 misses on one of four nodes. They were not timed apart. |
| LZ4 for each page | 2,560 bytes for each entry instead of 2,840, with the spare hits. Most pages of those 300,000 listings were short. It adds about 10 µs to each update. |
| A new field drops only the bodies that may name it | Before, it emptied the cache. |
| A field that older documents do not index drops only the results that use it | Before, one such search emptied the cache at each edit. |
| Queries move to a periodic epoch over four minutes | Before, 63% of the searches would have missed at once, every day. |
| Rounded `now`, and decay functions with a fixed origin | They are cached. The decays of `storefront` use an unrounded `now`, so no two of their results are equal. |

A heap histogram of 130,000 entries showed about 1,100 bytes of objects for each, besides body and page; the cache counts about 1,700. A node with
14 GiB so holds about 300,000 entries, and 48 nodes 14 million. Facets still get no deltas.

## What was wrong

- A result that grew was held to the cache's size, but not to the limit of an entry. Also, a batch kept every page that it changed decoded until its end.
  Edits are now collected, within a limit, and one page is decoded at a time.
- Results that were queued when the budget ran out started a new stream, whose registrations deepened the debt. One node with cheap searches and 2,000 edits a
  second reset its results 16 times in a minute. No test covers the fix.
- Caffeine counts a write as a use, so each update made its result look popular. The weight is now written only when it has grown.
- Clients could send the internal query `_scored_ids`. Only a search that a coordinator has derived may now have it.
- The estimate of a query's overhead was 100 µs. The 16 machines show 200.

## Planted bugs

Nine were planted together, and the test written for each failed: a spare hit past a truncated answer, no limit on growth, a `multi_match` that outlasts a
new field, a facet that outlasts an edit of its field, no clock period, no longer wait for a burst, an exclusive range in the matcher, a restart that
forgets an epoch's transition, and `_scored_ids` from a client. The simulator now compares a cached sum with its hits, and caught the facet in seed 6.

## Measurements of the mixes

**The limit of 5% on `personalised` is still not shown, and `drifting` and `storefront` have no valid figure.**

| `experiments/search-cpu.py`, four nodes | `off` | `auto` |
|---|---|---|
| `marketplace`, 300,000 listings, 2,000 searches and 200 edits a second, 150 s of warm-up, four shared cores, one run each | 819 µs, 7% hits | Before these changes 705 µs, 34.5%. With them, but before the faster matcher, 715 µs, 34.9%. |
| Four mixes at once on 32 idle cores, three runs each | No result within a timeout of 98 s | The same |
| `personalised`, two clusters on four shared cores, C1 only | 6,429 µs; 79% failed | 6,123 µs; 77% failed |
| `drifting`, in the same way | 4,148 µs; 70% failed | 4,132 µs; 68% failed |

So these changes gain nothing in a run of three minutes with few edits. They aim at long runs with many. The last two rows were overloaded and show nothing.
Eight JVMs on four cores repeated a mistake of the earlier entry.
