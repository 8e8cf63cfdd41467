# J19: pages by relevance can repeat or skip hits

**Found by** the designs of [tie-breaking](../search-tie-break.md) and [ranking](../ranking.md). **Fixed for `rescore`.**

**`rescore`.** A stage that lowers scores lets hits from beyond its window overtake those of the first page. OpenSearch 3.5 returns the same
repeated pages for the request of `rescored_pages_repeat_hits.py`. So no order gives both consistent pages and OpenSearch's answer.
The cause was that a stage sorted the first `from + size` hits, so each page had another order.

It now sorts the first `max(window_size, size)`. The first page is unchanged, and pages of one size are parts of one order. The coordinator merges by the heads of the
nodes' lists, which keeps that property. Sorting only the window would also cover a changing `size`, but would alter first pages, which equal OpenSearch's.
The cost is that later pages differ from OpenSearch's, and need not descend by score. `RankingTest.pagesOfARescoreThatLowersScoresHaveEachHitOnce` fails without the fix.

**Replicas, still open.** Term statistics are per node, and include deleted documents until a merge. A query is already routed to one row, but
`merge_between_pages_repeats_hits.py`, an expected failure, repeats hits on a sole node without a write between the pages. So neither routing nor a further
round for shared statistics can fix it. Statistics of live documents could, but would change scores from OpenSearch's and read every posting of a term; that was not built.
A point in time does not have the problem.

## Outcome

**`rescore` with changing sizes.** The modes `total` and `max` cannot move a hit below those outside the window. They now sort only the window, so their order is independent of `size`,
and they need no limit. With `multiply`, `avg` or `min`, a later page that ends beyond the window gets a 400.

| Rejected | Why |
|---|---|
| Sort the whole first page, but only the window for later pages | Right on one node. On several, the first page takes a part of each node's reordered hits, which is no prefix of the later order. |
| Always sort only the window | The first page would differ from OpenSearch's, and not descend by score. |
| Refuse all modes | Breaks paging with the default mode for no gain. |

The cost: pages of one size beyond the window were consistent, and are refused too, because a request does not tell the size of the first page.

**Merges, compared with OpenSearch 3.5.** With the documents of `merge_between_pages_repeats_hits.py`, one shard and no replica, its first page had the ids 8 to 12 with the score 1.992,
and its second 3 to 7 with 1.870. After a flush and a forced merge, 3 to 7 scored 2.066, and the second page had 8 to 12. The index had a retention lease period of 0, and the merge came 70 s after the deletions, so that it could drop them.
A request carries no record of the statistics of the previous page, so only a point in time can keep them. Replicas merge independently, which is the same cause; that case was not run on OpenSearch. This is a documented limit.

## Later

An index of 100,000 documents or more now scores with [epochs of statistics](../statistics-epochs.md), so only a new epoch changes its scores. The limit remains for
smaller indices, fuzzy terms and phrase prefixes.

## Small indices

These options were compared by reading the code, and the first was then run. The bug stays open.

| Option | Objection |
|---|---|
| Epochs at any size, which `index.search.statistics.min_documents: 0` gives today | As a default, a new term would count as rare for up to a day, and a growing index would begin epochs so often that they would cause the same bug. |
| Statistics of live documents | A merge would change no score. But scores would differ from OpenSearch's after every edit, and the exact length of a deleted document is in no file but the postings. Any write between the pages would still reorder them. |
| Return the statistics with a page, and accept them back | No existing client sends them; a point in time already does this. |

### Attempt: epochs at any size

`experiments/small_index_epochs.py` compares the default with `min_documents: 0` on one node, in one run with pages of five hits.

| Case | Default | Epochs at any size |
|---|---|---|
| Repeated hits, with a merge just after the load, as in the reproduction | 5 | 5 |
| The same, 6 s after the load | 5 | 0 |
| Repeated hits, with neither a write nor a merge between two pages after a load | 0 | 4 |
| First-page hits with the rarest term (5 documents), after 100 documents with a new term were added to 505 | 5 | 0 |

It ends one case and causes two, so the default stays. An epoch begins up to 5 s after a load, which is between the pages of a client that loads and then searches.
Growth below a factor of 1.25 begins none, so a new frequent term outranks a rare one for up to a day. Beginning an epoch after every write should end the second
defect, but would make the first more frequent; that was not run.

## Changes of the epoch

`search/changed_epoch_between_pages_repeats_hits.py` is expected to fail. With `min_documents: 0`, a new epoch, a rollover and a full restart each repeated hits, although no matching document had changed.
