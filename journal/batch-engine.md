# A batch engine over resident postings

## Problem

A node has about 300 µs of CPU for a search of 25 million listings. Lucene, with one collector for the
node, took 5,700 through HTTP. Most of that is not decoding: it is visiting matches. Titles are short, so
scores take few values and tie, and block-max bounds skip almost nothing. A sort by price visits every match.

## Roofline

By the workload's distributions, the rarest term of a search has about 35,000 documents on average, and 7.5%
of searches start with a word of about a million. A dependent cache miss costs about 100 ns, and an
independent one 5 to 10 ns. So even one bitmap probe for each posting costs several hundred microseconds: the
work must be sublinear in the postings. The floor is then about 1,000 candidates with 3 probes each, plus
2 misses for each term and segment (3 × 30): about 50 µs.

## Designs

The first three were rejected on paper, and not built.

| Design | Verdict |
|---|---|
| Sort the index by title length, then date, as a prototype did | Serves one text field and one sort, chosen in advance. Every flush and merge pays for it, on three replicas. Cheapest-first and other fields gain nothing. |
| A permutation of each segment for each order, with all postings and filters in it | Stops at exactly k hits, but memory is orders × fields, built eagerly for terms that nobody searches. |
| One rank byte for each posting, scanned with SIMD | Small, but linear in the postings, and needs the incubating Vector API. |
| **Tiers for each term and order, built on first use** | Chosen. Documents keep Lucene's order, so one bitmap and one column serve every sort. Indexing pays nothing. A tier is ascending, so it is an ordinary batch. |

Other choices:

- **Plan from the rewritten Lucene query**, not from the request. Lucene's flattening decides where sums are
  rounded to floats, so copying its tree gives equal scores bit for bit, and one compiler serves both engines.
- **Operators have no position.** The search can then jump between segments, best tier first, with one threshold.
- **The highest frequency of any term in the document** is part of a tier's class. Without it, a bound must
  assume that every other term occurs twice, which outweighs about three words of length.
- **Heap arrays**, not mapped files or arenas: no lifetime to get wrong, and no new file format.
- **One cache entry for each term and shard**, holding all its segments. A refresh loads only the new ones.
- **No per-segment result cache.** The query phase met its uncached goal without one, and it would have to
  handle changing statistics and deletes.

## What each part gains

Each part was turned off alone. Figures are the thread CPU time of the query phase in µs, in process, on an
8-core virtual machine, with a static index of four shards, after two warm-up rounds of new searches. Each is
one run. The host drifted by about 25% (the full engine measured 290, 374 and 413), so a small effect shows
only as a ratio to a kind that it cannot affect.

| Marketplace, 25 million listings | Mix | Where it shows |
|---|---|---|
| Lucene's scorers | 8,194 | Relevance 4,744; browse 30,599; facets 26,762 |
| **The engine** | 374, 413 | Relevance 344, 376; browse 94, 102; facets 1,494, 1,730 |
| Without value tiers | 1,619 | Browse 10,386; newest 1,379 instead of 287 |
| Without relevance tiers | 721 | Relevance 902 |
| Without batches in aggregations | 442 | Facets 8,183 |
| Without huge pages | 526 | Every kind, by about a quarter over the run before it |
| Without coarse bitmaps | 339 | Relevance is 1.42 times newest, instead of 1.18 to 1.20 |
| Without the field's highest frequency | 309 | That ratio is 1.30. I expected a factor of three. Probably the expensive searches have few matches, and read every tier whatever the bound. |
| Without the filter of terms | 450 | Seller is 0.92 times newest, instead of 0.76 to 0.79. It is meant for new segments, which this index lacks. |
| Without leading from points | 389 | Nothing |

| 2 million listings | Mix | Where it shows |
|---|---|---|
| Full text: **the engine** | 3,745 | `best_fields` 1,239; typos 10,018 |
| With Lucene's fuzzy expansion | 39,305 | Typos 146,039 |
| Led by the smallest cover, scored or not | 5,943 | `best_fields` 2,643 |
| Without pruning `dis_max` clauses | 3,772 | `best_fields` 1,509 |
| Without relevance tiers | 2,745 | Every kind fell, so this is mostly drift: tiers gain nothing for disjunctions over long texts. |
| Browsing: **the engine** | 2,069 | Category 181; its facets 5,021 |
| Without batches in aggregations | 5,001 | Category facets 19,853 |
| Without value tiers | 1,705 | Category 894; the other kinds fell with the drift |

## Steps, and wrong guesses

| Step | What happened |
|---|---|
| First version | 592 µs on the mix. Facets, 2% of the searches, were 38% of the CPU: a hash look-up for each document, and a term look-up for each value in each segment. Counting by the codes of a shared dictionary gave 308. |
| OR queries with common words | About 6 ms. The planner led with `status: active`, because it had fewer documents than the sum of the terms, and so scored everything. Leading with the scored terms gave 3.1 ms. |
| Start offsets for the words of a coarse bitmap | `SortedInts.advance` fell from 13% to 9% of the profile. The mean did not change measurably. |
| Byte codes and run-wise counting for facets | No measurable gain on browsing (about 1.3 ms before and after). Scattered matches cost one cache miss for each column, whatever its width. |
| A byte for each frequency of a common term; pruning `dis_max` clauses; loops without branches | Together: `best_fields` from 1,316 to 947 µs, and the marketplace mix from 308 to 290. |
| With edits flowing | I expected scanning to dominate. Looking terms up in new segments was 46%: a term that is searched once a minute finds most small segments replaced. That led to the filter of terms. |
| A new `MultiReader` for each search | It locks every reader to register itself in a weak map: 8% at 100,000 listings. Searches now share one. |
| Phrases with the default total | Slower than OpenSearch (11.7 against 8.4 ms), because the count read the positions again. They are now read once. |

Not tried: cached sets of geo cells, for searches that test a small radius against a common term; the Vector API, resident positions and ids, tiers by routing hash within a class, a cache of fuzzy
expansions (27% of the CPU of the full-text workload), and `function_score` as an operator.

## A wrong answer

A fuzzy query's terms are resolved in Lucene's segments only if Lucene has to run it. The comparison with
OpenSearch found that `boosting` rewrites its negative clause inside `createWeight`, after that step, so a
fuzzy negative clause demoted nothing. The random requests had no query that falls back; now they do.

## One rounding difference

Of seeds 0 to 89 (54,000 requests), seed 79 fails: four scores differ in their last bit, with the same hits in
the same order. The query has a `must` clause and `minimum_should_match: 2`. By Lucene's source, a segment in
which only that many optional clauses have any match treats them as required, and rounds their sum with the
required ones once instead of twice. So Lucene's own score of a document depends on its segment, and the
engine's does not. I did not copy that, and did not loosen the comparison: `-Dcedarline.seeds=80` failed until [J21](bugs/J21-last-bit-of-bool-score.md).

`ScoreRoundingTest` later confirmed the cause. It indexes the same 51 documents as one segment and as two. Lucene's
scores differ between the two; the engine's are equal, and equal to Lucene's for one segment. Copying Lucene would
make a score depend on merges, and so differ between replicas. Compiling the optional clauses into a nested `bool`
should make Lucene deterministic, but would round several `must` clauses differently from OpenSearch in every segment.

## Can the comparison fail?

Fourteen bugs were planted, one at a time. The six seeds of `ExhaustiveComparisonTest` caught each.

| Planted bug | Failing seeds |
|---|---|
| A tier that ties with the threshold is skipped | 5 |
| The field's highest frequency is always 1 | 3 |
| A set's bound leaves out the set itself | 6 |
| Windows ignore deletes | 6 |
| A coarse bitmap is taken as exact | 4 |
| The documents after the last value tier are not scanned | 6 |
| `dis_max` clauses are pruned despite a tie breaker | 5 |
| A transposition counts as two edits | 4 |
| A cache entry survives a change of segments | 6 |
| Facets keep only the two largest counts | 5 |
| A box ignores the date line | 6 |
| One essential term too few | 2 |
| A phrase's frequency is always 1 | 2 |
| A document in two sets is collected twice | 6 |

At full size, the engine also agreed with Lucene on the hits and facets of 20,000 searches of 25 million
listings, and of 4,000 searches of each of the three other workloads at 2 million.
