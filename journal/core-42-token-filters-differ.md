# core-42: four token filters differ from OpenSearch's

Found by a model tester of the core. **Open**; `search/token_filters_differ_from_opensearch.py` is expected to fail.

| Filter | Cedarline | OpenSearch 3.5 |
|---|---|---|
| `unique` | A removed token leaves a gap in the positions. | No gap |
| `edge_ngram`, by name | Grams of 1 and 2 characters | Of 1 |
| `stop` with `ignore_case` and the default list | Removes `IT`. | Keeps it. |
| `dictionary_decompounder` | Ignores the case of `word_list`. | Respects it. |

**Rejected on paper.** Changing the filters would change stored indices too. Their documents keep the old terms and positions, so a phrase or an `and` query
would miss its own text, and replicas of two releases would index differently. A safe fix needs an analysis version for each index, which backups,
restores and rollovers carry. It was not built.
