# Collapse, highlighting, and what the storefront features cost

## Problem

Nested documents, collapse, highlighting, synonyms, `simple_query_string`, `regexp` and snapshots had to give OpenSearch's answers, at no more CPU time. [nested-documents.md](nested-documents.md) and [point-in-time.md](point-in-time.md) have those two designs.

## Choices

| Question | Chosen | Not built |
|---|---|---|
| Finding the best groups | One pass that keeps each group's best document. The last group's best is a threshold, so Lucene still skips. | Repeating a top-k search without the groups found so far: up to one search for each group when a few sellers dominate. |
| Where to highlight | On the node that fetches the hit. The result replaces the source in the fetch response, so the existing memory bounds cover it. | In the query phase, where every node would highlight hits that miss the page. |
| How to highlight | Lucene's unified highlighter finds the matches in the source. Fragment bounds and tags are ours, to give OpenSearch's fragments. | Offsets in the index, which every write would pay for. |

## What the comparison with OpenSearch found

`StorefrontComparisonIT` sends 360 random searches for each seed. Three of its findings were wrong answers in features that already existed.

| Finding | Cause |
|---|---|
| A scored `bool` with `match_phrase_prefix` returned 10 of its 24 matches. | Lucene unwraps nested two-phase iterators and orders their checks by cost. `MinScoreQuery` declared 1,000, so a costlier phrase was scored before its positions were checked. The first regression test for it passed without the fix, as did two variants; only random text made it fail. |
| `match` on a field with shingles missed documents that had one of the words. | The shingles were read as a token graph, of which one whole path must match. Graphs are now off after a shingle or bigram filter. |
| A phrase with a synonym of several words scored about 0.4 of OpenSearch's score. | Lucene builds one phrase for each path, and OpenSearch one span query. We now do the same, unless the phrase has `slop` or a removed word. The guess that `match_phrase_prefix` with `slop` also uses spans was wrong. |

The comparison also settled that `inner_hits` under `must_not` are omitted, and that `~` in a `regexp` needs its flag.

## Timing

`experiments/time-search-features.py` loads the same million documents into one node of each engine: 4 shards, 6-word titles and 40-word descriptions from a Zipf vocabulary of 30,000, and 0 to 4 nested offers. Nothing is force-merged; OpenSearch 3.5 had 28 segments, and Cedarline 36 to 55. Four clients send both engines the same random searches with `request_cache=false`, and the totals must agree. After two warm-up passes, three rounds alternate between the engines. A figure is the process's CPU time for each search in ms, as the median and range of the rounds.

Run A used an otherwise idle 8-core AMD EPYC virtual machine. Run B repeated the cases that were not clearly faster, after two more changes, on a shared 32-core machine at a load of 12 to 30.

| Case | A: Cedarline | A: OpenSearch | B: Cedarline | B: OpenSearch |
|---|---|---|---|---|
| `match`, as a baseline | 1.48 (1.37-1.64) | 3.71 (3.66-3.74) | | |
| `nested` | 6.65 (6.55-6.67) | 9.55 (8.77-9.61) | 5.84 (5.62-7.20) | 11.29 (11.00-11.75) |
| `nested`, few matches | **3.45** (3.35-3.59) | 1.74 (1.70-1.94) | 0.82 (0.62-0.96) | 2.49 (2.36-2.60) |
| `nested` as a filter | 2.70 (2.15-2.82) | 5.56 (5.17-6.04) | | |
| `nested` with `inner_hits` | 2.86 (2.77-3.47) | 5.86 (5.48-6.41) | | |
| Nested sort | 4.23 (3.77-4.27) | 4.78 (4.69-4.89) | | |
| Nested aggregation | 6.04 (5.44-6.69) | 7.09 (6.27-7.49) | | |
| Collapse by score | 2.53 (2.41-2.59) | 4.50 (4.10-4.83) | | |
| Collapse by price | 5.03 (4.69-5.27) | 5.24 (4.72-5.44) | 4.51 (4.19-4.90) | 5.45 (5.39-5.48) |
| Collapse with `inner_hits` | 7.99 (7.75-8.87) | 20.24 (19.20-21.88) | | |
| Highlighted `multi_match` | 2.35 (2.27-2.98) | 13.04 (11.27-13.50) | | |
| `match_phrase`, as a baseline | **11.63** (11.23-12.16) | 7.68 (7.55-7.85) | 7.02 (6.96-8.38) | 7.14 (6.60-7.68) |
| Highlighted `match_phrase` | **12.40** (12.19-12.70) | 7.23 (7.11-8.09) | **7.74** (7.04-9.06) | 7.10 (6.83-7.27) |
| `match_phrase_prefix` | **5.18** (4.15-5.54) | 3.95 (3.84-4.24) | **3.77** (3.69-3.96) | 3.67 (3.59-3.74) |
| `match_bool_prefix` | 1.67 (1.66-1.78) | 5.29 (4.92-5.53) | | |
| `match` with synonyms | 1.98 (1.88-2.02) | 5.54 (5.35-6.10) | | |
| Phrase with synonyms | **4.31** (3.81-4.66) | 3.45 (2.86-3.53) | 3.25 (3.23-4.01) | 3.41 (3.37-3.74) |
| `simple_query_string` | 5.14 (5.13-6.07) | 9.99 (9.97-11.44) | | |
| `regexp` | 0.84 (0.81-0.86) | 3.84 (3.30-4.51) | | |
| A page of a point in time | **4.46** (4.06-4.65) | 4.42 (4.05-4.89) | 4.93 (4.45-5.53) | 5.73 (5.43-5.85) |
| A whole scroll of one category | 90.4 (89.2-94.8) | 360 (318-378) | | |

Bold is slower than OpenSearch. In run B the ranges of the three phrase features overlap with its ranges; [run C](#phrases-and-point-in-time-on-an-idle-machine) has the current figures. The `regexp` case and the `nested` case with few matches repeat their queries, so they profit from the resident sets of matches.

| Step | Effect |
|---|---|
| A first run, with one short warm-up for each case | Every case was 1.1 to 5.8 times faster, but OpenSearch's `match` took 9.74 ms where it later took 3.7 to 3.9. It was not warm, so the run is discarded. |
| With both engines warm | `nested` took 17.2 ms against 9.45. All its matches tied, and 36% of the time read routing hashes to break the ties. `regexp` took 3.88 against 3.66, because the filter for roots sent it to Lucene. |
| Joins and the filter for roots in the batch engine; constant scores through `avg`, `min` and `max` | `nested` fell to 6.65, `nested` with `inner_hits` from 7.96 to 2.86, and `regexp` to 0.84. These changes were measured together, in a build that also had other work on the engine. |
| A rare value in a nested number | The join scanned every root, because a column's sample cannot tell how rare a value is. It now asks Lucene's points, and starts from the children: run A to run B. |
| Exact phrases | Reading positions took 74%, once for the hits and again for the total. Run B has the engine's change to read them once. |

In run B, `match_phrase_prefix` and phrases with synonyms ran on Lucene, and spent 30 to 40% looking their terms up in each segment. About 22% was cloning the inputs of small segments that are held in memory.

## Phrases and point in time on an idle machine

Run C repeated four cases on the otherwise idle 8-core virtual machine, with 6 GB heaps. It compares the build before and after two changes, each with its own copy of the documents: 38 segments before, 42 after, and 20 in OpenSearch. After four warm-up passes (six for OpenSearch), three rounds of 3,000 searches alternated between the three processes, and all totals agreed. The table has every round, in ms of CPU for each search.

| Case | Before | After | OpenSearch | After, against OpenSearch |
|---|---|---|---|---|
| Phrase with synonyms | 3.33, 3.52, 3.90 | 2.38, 2.82, 2.72 | 3.85, 3.56, 3.49 | Faster in every round |
| A page of a point in time | 4.72, 4.79, 5.00 | 5.45, 4.69, 4.88 | 5.06, 5.40, 5.03 | Level |
| Highlighted `match_phrase` | 9.32, 8.98, 9.06 | **10.47, 8.98, 9.31** | 8.70, 8.30, 8.97 | Slower in every round, by 4 to 20% |
| `match_phrase_prefix` | 3.90, 4.33, 4.08 | **4.03, 5.00, 5.07** | 3.55, 3.86, 3.87 | Slower in every round, by 14 to 31% |

Two shorter runs came first, with two warm-up passes for each Cedarline build; the first began 20 s after its load. OpenSearch's own figures differ between them by up to 60%, so they are less reliable. They show the median and range.

| Case | After | OpenSearch | Before | OpenSearch |
|---|---|---|---|---|
| Phrase with synonyms | 3.62 (2.99-3.95) | 3.82 (3.51-5.01) | 2.49 (2.42-2.51) | 2.38 (2.19-2.41) |
| A page of a point in time | 6.29 (6.20-8.06) | 5.96 (5.90-6.05) | 4.39 (4.30-4.64) | 4.32 (4.26-5.42) |
| Highlighted `match_phrase` | 12.28 (11.03-12.77) | 12.19 (10.49-14.64) | 11.92 (10.65-16.96) | 7.70 (7.47-7.95) |
| `match_phrase_prefix` | 5.41 (5.01-6.69) | 4.11 (3.82-5.03) | 4.04 (3.65-4.85) | 2.99 (2.71-3.21) |

| Change | Effect |
|---|---|
| A span query seeks its terms only in the segments where resident postings show a candidate (`SpanPruner`). | The phrase with synonyms fell from 3.52 to 2.72. |
| The batch engine accepts a phrase with alternative terms at a position (`ExactPhrase`). | **None, because no request reaches it.** `TextQueryBuilder` wraps such a phrase in `MinScoreQuery` to disable Lucene's pruning, and the planners leave that query to Lucene. `PhraseComparisonTest` passed because both sides ran on Lucene; only the profile showed it. That code was therefore untested, and has been removed. Both builds run `match_phrase_prefix` on the same path, and the cause of their difference was not isolated. |

| Case | Profile after the changes | Next step, not tried |
|---|---|---|
| `match_phrase_prefix` | 41% builds term states, and 23% clones inputs of segments in memory; the two overlap. | Let the planners unwrap the query, and assert in the test that it does not fall back. |
| Highlighted `match_phrase` | 75% counts the total and 12% finds the hits, so skipping positions by score could gain little. Fetching with highlighting takes 6%. | Fewer segments, or resident positions. |
| Point in time | 53% reads the sort's doc values through Lucene. | Resident columns for old readers. |
