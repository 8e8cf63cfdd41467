# core-42: four token filters differ from OpenSearch's

Found by a model tester of the core. `analysis/token_filters_differ_from_opensearch.py` showed it.

| Filter | Cedarline | OpenSearch 3.5 |
|---|---|---|
| `unique` | A removed token leaves a gap in the positions. | No gap |
| `edge_ngram`, by name | Grams of 1 and 2 characters | Of 1 |
| `stop` with `ignore_case` and the default list | Removes `IT`. | Keeps it. |
| `dictionary_decompounder` | Ignores the case of `word_list`. | Respects it. |

**Rejected on paper.** Changing the filters would change stored indices too. Their documents keep the old terms and positions, so a phrase or an `and` query
would miss its own text, and replicas of two releases would index differently. A safe fix needs an analysis version for each index, which backups,
restores and rollovers carry. It was not built.

## Outcome: `index.analysis_version`

The version is an index setting, because settings already travel through the metadata, the shard logs, Lucene's commits and backups; a field of `IndexDefinition` would have changed all those formats.
An absent setting means 1. Creation adds 2 from feature level 3; a restore adds nothing. A rollover keeps the version unless it sets one, since a change of hits should be requested.

## The small differences

Each was sent to OpenSearch 3.5 and to 0.3.0. None affects stored terms, so none needs the version.

| Case | OpenSearch | 0.3.0 | Result |
|---|---|---|---|
| A `scaled_float` of 0.35, `interval` 0.05 | Bucket 0.35 | Bucket 0.30 | Fixed, with a relative tolerance of 2^-50. OpenSearch is right here because it reads the value as 0.35000000000000003, which also becomes its `terms` key; that was not copied. |
| `bool_prefix` for `12`, with a `long` of 12 | Matches | No match | Fixed |
| `_analyze` of an array, with a built-in analyzer and no index | Gap of 0 | 100 | Fixed. With an index or a tokenizer both have 100. |
| Highlight of a `copy_to` target; of a normalized keyword | None; `oak` | Marked; `Oak` | Kept: it shows what matched, as it was written. |
| `basic_date` key of 1 January at +05:00 | `20191231` | `20200101` | Kept: OpenSearch gives `20200101` for `yyyyMMdd`. |
| `-0.0` and `0.0` | Two values | One | Kept: they are equal numbers. |
| `min_as_string` of a boolean | `false` | `"false"` | Kept: its own `value_as_string` is text. |
| `search_after` 2.54 on a value that is stored as 2.5 | Skips its ties | Returns them | Kept |
| `missing: 2.5` on an integer; `"1.5f"`; `"+12021-01-01"` | Accepted | 400 | Kept: a refusal that names the value. |
| `"01.2.3.4"` | 400 | Decimal | Kept: a refusal would block updates of stored documents. |

The documentation lists the kept ones. With `mode: avg`, `search_after` gave the same hits in both.

## A second comparison, before the release of version 2

378 definitions of analyzers, tokenizers and filters analysed one multilingual text here and in OpenSearch 3.5. 18 gave other tokens, and four Snowball languages got a 400.

| Difference | Options | Decision |
|---|---|---|
| OpenSearch splits a string at commas where it expects a list. Here `"stopwords": "a,the"` was one word, without an error (12 of the 18). | Refuse such strings, or split them. | Version 2 splits them, so that copied settings work. `TokenBounds` splits too, because it reads the longest target of the rules. `synonyms` is exempt: OpenSearch turns `"quick, fast"` into two rules without effect. |
| `thai` follows Lucene 10.6, and OpenSearch has 10.3. The older list removes words such as "open" and "day". | Rebuild the older chain with a copy of its list, or list the difference. | Listed, because the newer chain is the maintained one. |
| `_cjk_`; `articles: []` | | Listed. |
| `_analyze` on an index gives the predefined `edge_ngram` two sizes in OpenSearch, although its analyzers get one. | | Not copied: `_analyze` shows what is indexed. |

The first run reported no difference, because OpenSearch had refused the test index for its `serbian` analyzer, and the script skipped its errors.

**The Thai difference hid a loss of values.** `TokenBounds` assumed that no built-in analyzer multiplies text, but Lucene 10.6 replaces each `ๆ` by the word before it.
A word of 500 letters with 50,000 marks skipped the analysis before the write, got a 201, and exceeded 16 MiB of terms during indexing, so neither its last word nor its next field was searchable.
The bound now allows a whole word for each character, and that document gets a 400. The cost is a second analysis of Thai documents above a few thousand characters; it was not timed.
