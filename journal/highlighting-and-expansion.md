# Highlighting, and the expansion of prefixes, wildcards and fuzzy terms

## Problem

The goal is a quarter of OpenSearch's CPU for every shape. Highlighting and fuzzy terms were at about a half.

- Each highlighted value was indexed in a `MemoryIndex`. Each hit's whole source was read from the store, past the fetch
  cache, and parsed into a tree. Each fetch built a new reader of all segments.
- A phrase prefix listed its terms in every segment (23% of a profile), tested each candidate against up to 50 sets, and in a
  long field advanced the postings of all 50 terms for each candidate.
- A leading wildcard read every term of every segment.
- A fuzzy term measured the whole vocabulary (32%), and then probed each candidate against 50 terms for each word and field.

## Changes

| Change | Cost |
|---|---|
| `TokenMatcher` finds terms, patterns and exact phrases in one pass over the tokens. Lucene keeps slop, gaps, spans, and phrases over stacked tokens, whose result depends on how its spans advance. | A second path, which `HighlighterFuzzTest` compares with Lucene's |
| Details parse only the top-level names that feed their fields. | |
| Details use the fetch cache and the query's reader. After the first two changes, the store was 21% of a profile, the reader 5%, and rendering 9%. | Whole sources compete with filtered ones in that cache. |
| The first terms of a prefix are cached by segment. | Their bytes, and 4 more each |
| More than four alternatives in a phrase, or in a fuzzy word of a conjunction, are one cached set. Positions are read only for terms that a document has. | One set each, rebuilt when the list of terms changes |
| A leading wildcard scans the vocabulary's signatures for the characters that it requires, and seeks the matching terms. | The vocabulary: 45 bytes a term |
| A fuzzy term's candidates are cached for all but the newest 1/64 of the vocabulary. The edit distance is bit-parallel. | 8 bytes a candidate |
| In a dense batch, a term looks up its own documents instead of probing every candidate. | |

## Results

`cedarline bench-sweep --seed 1`, one node, four shards, no edits, on a busy shared machine (load 12 to 65 on 32 cores).
Each build ran once, for three rounds that alternate with OpenSearch 3.5, after a warm-up. The builds did not alternate with
each other, and the later one has other work on the engine too. No change was timed alone. Ratios are OpenSearch's CPU over
Cedarline's: the median, and the worst round.

| Shape | 1M before, µs | 1M after, µs | Ratio before | Ratio after | Ratio after, 3M |
|---|---|---|---|---|---|
| `match`, for reference | 324 | 363 | 4.7 (4.3) | 5.1 (4.0) | 4.0 (3.3) |
| `match+highlight` | 825 | 554 | 2.4 (2.2) | 4.6 (4.0) | 4.5 (2.7) |
| `best_fields+highlight_fragments` | 1,426 | 998 | 2.2 (2.2) | 4.1 (3.7) | 4.3 (4.3) |
| `phrase+highlight` | 876 | 683 | 2.3 (2.1) | 3.5 (3.1) | |
| `phrase_or_terms+highlight_fragments` | 4,582 | 3,321 | 2.1 (2.0) | 3.2 (3.1) | |
| `bool_prefix+highlight` | 1,009 | 861 | 2.7 (2.6) | 3.8 (3.1) | |
| `multi_fuzzy+highlight_fragments` | 22,900 | 23,100 | 3.0 (2.9) | 3.5 (3.2) | |
| `match+fields` | 603 | 526 | 2.6 (2.5) | 3.6 (3.5) | |
| `match+parsed_fields` | 696 | 700 | 2.7 (2.4) | 3.3 (3.1) | |
| `phrase_prefix` | 946 | 702 | 7.0 (6.1) | 9.8 (9.7) | |
| `short_phrase_prefix` | 850 | 658 | 8.2 (7.2) | 11.2 (9.5) | 8.9 (8.2) |
| `multi_phrase_prefix` | 6,080 | 3,533 | 2.4 (2.1) | 4.4 (3.9) | 3.4 (3.4) |
| `bool_prefix` | 377 | 448 | 5.7 (4.9) | 6.3 (3.9) | |
| `multi_bool_prefix` | 1,036 | 1,700 | 19.4 (18.5) | 13.6 (11.7) | 13.1 (10.0) |
| `match+prefix` | 318 | 535 | 4.6 (4.2) | 3.4 (3.3) | |
| `match+wildcard` | 1,785 | 653 | 2.7 (2.4) | 8.5 (7.6) | |
| `word_wildcard` | 11,200 | 3,100 | 3.5 (3.4) | 14.1 (7.2) | 8.9 (7.8) |
| `fuzzy` | 5,485 | 4,609 | 2.5 (2.4) | 3.2 (3.0) | 2.3 (2.0) |
| `multi_fuzzy` | 19,550 | 19,750 | 3.1 (3.1) | 3.4 (3.4) | 3.2 (2.8) |
| `multi_fuzzy_or` | 35,100 | 35,200 | 2.2 (1.8) | 2.4 (2.3) | 2.0 (1.8) |

The machine was busier in the run after: OpenSearch took up to 29% more CPU. That does not explain `multi_bool_prefix` and
`match+prefix`, which got slower. The cause is unknown.

## What did not work

- **Fuzzy searches over several fields barely gained.** I expected cached expansions and fewer probes to save 40%. In these
  short runs most words miss the cache. The synthetic words are also all near each other, so a common word expands to 50
  common words. The bound of their sum prunes little, and nearly every posting is scored. A tighter bound is the next step.
- **A node that has just started still refuses some searches.** I took the load of the vocabulary to be the cause. A search now
  loads only a part of it, and leaves expansion to Lucene until it is complete; the first ten fuzzy searches, sent one
  by one, took 0.09 to 0.43 s each. But the first `match_all` took 0.8 s, and the first `match` of each field 0.5 to 1 s. So
  the sweep's first shape gets 429 even if it is `match`, and `multi_fuzzy` still did as the third.

## Not built

- A cached set with scores for each fuzzy word: megabytes a word at a million listings, for a long tail of words.
- A tokenizer or sentence splitter of our own. They are now 1.4% and 2% of a profile of highlighted searches.
