# J19: pages by relevance can repeat or skip hits

**Found by** the designs of [tie-breaking](search-tie-break.md) and [ranking](ranking.md). **Fixed for `rescore`.**

**`rescore`.** A stage that lowers scores lets hits from beyond its window overtake those of the first page. OpenSearch 3.5 returns the same
repeated pages for the request of `j19_rescored_pages_repeat_hits.py`. So no order gives both consistent pages and OpenSearch's answer.
The cause was that a stage sorted the first `from + size` hits, so each page had another order.

It now sorts the first `max(window_size, size)`. The first page is unchanged, and pages of one size are parts of one order. The coordinator merges by the heads of the
nodes' lists, which keeps that property. Sorting only the window would also cover a changing `size`, but would alter first pages, which equal OpenSearch's.
The cost is that later pages differ from OpenSearch's, and need not descend by score. `RankingTest.pagesOfARescoreThatLowersScoresHaveEachHitOnce` fails without the fix.

**Replicas, still open.** Term statistics are per node, and include deleted documents until a merge. A query is already routed to one row, but
`j19_merge_between_pages_repeats_hits.py`, an expected failure, repeats hits on a sole node without a write between the pages. So neither routing nor a further
round for shared statistics can fix it. Statistics of live documents could, but would change scores from OpenSearch's and read every posting of a term; that was not built.
A point in time does not have the problem.
