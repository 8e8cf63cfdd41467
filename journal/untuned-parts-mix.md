# A third untuned mix

## Problem

The engine had been tuned to both earlier mixes. A model that had not read the engine or the journal wrote [`parts_mix.py`](../experiments/parts_mix.py):
15 kinds of search of a B2B marketplace for industrial parts. It had read the pages on search, aggregations, paging and the benchmark, the harness,
the names and a few lines of the resale mix, and a list of the shapes that were known to be slow. The weights are estimates.

## Method

```sh
export OPENSEARCH=/tmp/opensearch
experiments/measure-mix.sh load /tmp/mix 1000000 61733
SERVERS="cedarline opensearch" experiments/measure-mix.sh compare /tmp/mix parts
experiments/measure-mix.sh measure /tmp/mix parts --warmup-seconds 40 --idle-seconds 4 --mix-seconds 10 --kind-seconds 2
```

Commit `010f1f61` and OpenSearch 3.5.0, as for [the resale mix](untuned-resale-mix.md#method): one node each on 8 of 32 virtual AMD EPYC cores,
a million listings, 1,875 edits a second and `request_cache=false`. OpenSearch's filter cache and Cedarline's aggregation cache stayed on. No search failed.

## First result

CPU milliseconds a search in each run. The ratio divides the median of OpenSearch's faster configuration by Cedarline's; the worst one, its cheapest run by Cedarline's most expensive.

| Kind | Cedarline | OpenSearch | OpenSearch, sorted index | Ratio (worst) |
|---|---|---|---|---|
| `mix` | 2.59, 2.44, 2.63 | 7.95, 10.7, 10.9 | 17.9, 11.0, 12.5 | 4.1 (3.0) |
| `keyword_search` | 2.50, 1.82, 1.95 | 4.93, 8.80, 8.24 | 8.45, 9.53, 9.25 | 4.2 (2.0) |
| `instant_search` | 3.68, 3.21, 3.29 | 14.1, 21.1, 23.3 | 19.3, 22.0, 21.8 | 6.4 (3.8) |
| `part_number` | 1.62, 1.04, 1.28 | 1.31, 2.23, 2.57 | 2.24, 2.32, 2.60 | 1.7 (0.8) |
| `bill_of_materials` | 1.57, 1.42, 1.64 | 2.26, 3.54, 4.30 | 3.13, 3.63, 3.93 | 2.3 (1.4) |
| `parametric_table` | 3.04, 3.40, 3.50 | 11.1, 15.9, 17.4 | 14.2, 15.8, 18.8 | 4.6 (3.2) |
| `category_overview` | 1.54, 1.51, 1.74 | 4.34, 6.68, 6.70 | 5.70, 6.38, 7.64 | 4.2 (2.5) |
| `within_results` | 1.76, 1.75, 1.98 | 4.05, 6.77, 5.81 | 4.59, 6.46, 6.91 | 3.3 (2.0) |
| `spelling_fallback` | 5.50, 4.27, 4.69 | 14.5, 25.8, 21.6 | 18.0, 24.0, 28.6 | 4.6 (2.6) |
| `substitutes` | 1.60, 1.39, 1.44 | 3.97, 7.21, 6.93 | 5.96, 8.00, 7.62 | 4.8 (2.5) |
| `supplier_offers` | 1.02, 0.89, 0.94 | 1.70, 2.95, 3.01 | 2.78, 3.21, 3.44 | 3.1 (1.7) |
| `brand_groups` | 2.49, 2.13, 2.37 | 5.19, 8.81, 10.7 | 10.1, 9.58, 9.53 | 3.7 (2.1) |
| `manufacturer_page` | 1.57, 1.22, 1.47 | 2.56, 3.70, 5.17 | 4.02, 3.84, 4.49 | 2.5 (1.6) |
| `same_day_stock` | 1.37, 1.21, 1.14 | 5.96, 7.93, 8.96 | 7.71, 8.39, 8.90 | 6.5 (4.4) |
| `reorder_search` | 3.56, 2.82, 3.35 | 6.18, 8.83, 8.37 | 6.85, 7.39, 9.25 | 2.2 (1.7) |
| `catalog_export` | 9.62, 8.67, 9.45 | 13.6, 20.4, 21.5 | 16.7, 18.3, 22.3 | 1.9 (1.4) |

The goal of 8 times for the mix is missed, and 8 of the 15 kinds miss 4 times. In the first run, OpenSearch's idle baseline was 2.9 cores at the start and 0.7 at the end,
probably because of a merge. The harness subtracts the first, so that run understates its cost, and gives all the worst ratios.

## Answers

Fifty answers of each kind were compared before any edit. All aggregations were equal, once the harness raised `shard_size`; without that, OpenSearch's counts were too low.

| Kind | Difference | Cause |
|---|---|---|
| `reorder_search` | 13 totals | A phrase prefix stops at 50 terms. Cedarline takes the first in term order, and OpenSearch the first that each shard finds, segment by segment. Its choice can include a common word that Cedarline's lacks: one search had 63 matches there and none here. |
| `spelling_fallback` | 8 totals | OpenSearch expands a fuzzy word to 50 terms in each shard. |
| Six kinds that score text | Scores, and so the order of 25 pages of `within_results` | OpenSearch's term statistics are those of one shard. |

These causes are [documented differences](../docs/compatibility.md) that fit the symptoms. They were not confirmed by a run without the limits.
