# Completions, and synonyms that change in place

## Problem

Suggesters got a 400, and a new synonym needed a rollover of the whole index.

## A suggestion is a search

A section of suggestions in each node's reply would have needed a second merge, a second fetch and a new wire format. Instead each entry runs as a search of its own, whose hits are the
options. It inherits retries, splits, points in time and `_source`, and `skip_duplicates` is the coordinator's collapse, with [fallback inputs](bugs/search-91-skip-duplicates-hides-document.md). The cost is one fan-out for each entry.

## Lucene's suggester can lose matches

`NRTSuggester` sizes its queue from the share of deleted documents, up to 5,000, and its source says that the result may be incomplete. Edits here favour popular documents,
which also have the highest weights. So `SegmentLookup` asks for the largest queue, rejects deleted and duplicate entries itself, and reads the postings after 5,000 results.
Sorted terms with a table of maximum weights would need no fallback, and no FST on the heap during merges. That was not built.

## Synonyms

OpenSearch reloads files on each node. Here the rules are settings, so the existing fence of a definition covers the change. Maintained results compared only mappings, and would have
kept the old answers; they now compare the analysis too. Saved queries are analysed when they are indexed, so an index with a `percolator` field refuses the change.

## Measurements

`experiments/completion-rate.py`, one run each on four shared cores, with every prefix completion checked. Medians in milliseconds:

| Documents | Engine | Prefix | Fuzzy | `search_as_you_type` |
|---|---|---|---|---|
| 5,000 | Cedarline | 1.43 | 1.27 | 1.19 |
| 5,000 | OpenSearch | 1.24 | 1.29 | 1.36 |
| 300,000 | Cedarline | 1.22 | 2.12 | 1.38 |
| 300,000 | OpenSearch | 1.12 | 1.57 | 1.57 |

The gap for fuzzy prefixes was not profiled. The larger queue, which prunes nothing, is a likely cause.
