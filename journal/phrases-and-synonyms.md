# Synonyms, phrases, and clauses without an operator

## Problem

One synonym, sloppy phrase or prefix sent a whole query to Lucene. Even exact phrases, which had an operator, were no faster
than in OpenSearch, because they read positions from Lucene. `cross_fields` looked each term up in every segment, only to
learn its document frequency.

## Positions

| Design | Verdict |
|---|---|
| Each document's tokens as codes | Rejected on paper: about 32 bytes a title, or 800 MB at 25 million, loaded whole. |
| Offsets and positions for each term | Rejected on paper: 8 bytes or more a posting, and two dependent cache misses. |
| **A 32-bit mask for each posting** | Chosen. An exact phrase is a shift, an intersection and a bit count. A prefix is the union of its terms' masks. |

One bit marks a mask that lacks a position, because it is above 30 or two tokens share it. Those documents, and fields that
average over 20 tokens, are read from Lucene. A sloppy frequency is at most one more than the terms' repeats together, so in
most tiers of titles its bound is 1.

## Clauses that Lucene evaluates

Lucene's scorers only move forward, and tiers jump back. Opening a scorer again is cheap for a keyword range, but a pattern
enumerates terms each time. Such clauses therefore get their candidates in document order. With a cover of an eighth of the
documents or more, Lucene keeps the whole query, because the clause may be the better lead. That limit is an estimate, and
this path was tested but not timed.

## Results

CPU µs for a whole HTTP search of a million listings, from `bench-sweep` on an 8-core virtual machine. Before is one round
on a server that was not fully warm; after is three. The ratios, from alternating runs, are the safer figures. Other changes
to the engine and the fetch were committed in between.

| Shape | Before | After | OpenSearch over ours, before | After (worst round) |
|---|--:|--:|--:|--:|
| `synonyms` | 6,740 | 630 | 0.6 | 3.8 (3.5) |
| `synonyms_or` | 11,636 | 1,768 | 1.1 | 5.6 (4.1) |
| `cross_fields` | 3,195 | 507 | 1.1 | 4.6 (3.6) |
| `phrase` | 1,334 | 505 | 1.2 | 3.1 (3.0) |
| `sloppy_phrase` | 1,570 | 698 | 1.2 | 2.2 (2.0) |
| `should_sloppy_phrase` | 4,762 | 724 | 1.0 | 5.6 (5.4) |
| `phrase_prefix` | 8,102 | 1,056 | 0.9 | 4.3 (4.0) |
| `phrase_or_terms` | 6,654 | 2,676 | 1.4 | 2.7 (2.5) |

Four shapes miss the goal of 4. In a profile of `phrase`, over half of the CPU was outside the query phase, and a tenth loaded
the masks of new terms. `phrase_or_terms` spent 29% reading the description's positions from Lucene. A sloppy phrase that
repeats a common word still falls back. Testing scored disjunctions as filters first, in `Prefilters`, was not measured alone.

Not tried: masks for long fields, and reading positions only for documents whose other clauses leave them competitive.

## Can the comparison fail?

`PhraseComparisonTest` now has slop, long fields, synonyms stacked at index time, and an assertion of which engine ran. It
caught three planted bugs: synonyms bounded by their highest frequency instead of the sum, a sloppy phrase bounded as an
exact one, and two tokens at one position merged into one bit.
