# Corrections are ranked by the coordinator

## Problem

Whether a word is misspelled depends on its frequency in the whole index. A rare word is missing from most shards, and a rare pair of words from nearly all.

## Options

| Option | Outcome |
|---|---|
| Each node ranks, and the coordinator merges the options, as OpenSearch does with shards | Not built. Answers would depend on the placement of shards. The peer's figures below show the loss. |
| Frequencies from the statistics epochs | Not built. Small indices have no epoch, and candidates would still come from the nodes. |
| **Nodes list the nearest terms, whatever their frequency; the coordinator sums, filters and ranks** | Built. An order by distance and spelling is the same on all nodes, so one round gives exact sums. A phrase needs a second round for its n-grams. |

Lucene's `DirectSpellChecker` finds the terms. It has no phrase model, so the ranking is a k-best Viterbi search with OpenSearch's formulas.

## Results

`experiments/time-spelling.py`: one node with four shards, synthetic titles, and texts of three words with one typo. Both engines ran at once on the same four cores of a busy machine, in one run each.
The figures are the range of four rounds of 300 sequential requests after a first one, in CPU time of the whole process. That includes compilation, merges and idle work, so they are upper bounds.

| Titles | Suggester | Cedarline, ms | OpenSearch 3.5, ms | Original offered by Cedarline | By OpenSearch |
|---|---|---|---|---|---|
| 20,000 | `term` | 5.4 to 6.9 | 9.4 to 11.2 | 99% | 98 to 99% |
| | `phrase` | 6.0 to 10.4 | 10.7 to 12.6 | 98 to 100% | 86 to 90% |
| 500,000 | `term` | 7.6 to 12.2 | 9.1 to 10.9 | 97 to 99% | 97 to 99% |
| | `phrase` | 8.6 to 11.2 | 9.8 to 10.6 | 98 to 99% | 92 to 95% |

The first round took up to 25 ms in Cedarline, against 12 ms. Nothing has been profiled. The suggesters read Lucene's term dictionaries, and not the resident ones that fuzzy queries use.

## Wrong guesses

The comparison with OpenSearch found two scores that differ from the textbook's. It divides a trigram's count by that of its last two words, under Laplace smoothing too. It also gives
the output of a `post_filter` the likelihood of a correctly typed word. Cedarline follows both. It does not follow the peer's linear interpolation, which looks trigrams up in reverse order.

## Not done

The sums are those of Lucene's statistics, so they include deleted documents. Two children of a split on different nodes each count their parent's segments, until those are merged.
