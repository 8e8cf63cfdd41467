# Storefront searches beside OpenSearch, with a holdout mix

The goal was 8× OpenSearch's searches per CPU second on each mix and 4× on each shape, at 1 and 25 million listings, with default settings and
edits flowing. The engine was tuned on the mixes of `bench storefront`, so they cannot show whether the gain generalizes. A model therefore wrote
[a holdout mix](../experiments/holdout_mix.py) of 15 request kinds without reading the engine or the benchmark's queries. Its weights are that model's
estimates, not measured traffic. No code was tuned to it.

**The goal is missed, and most of the gain does not carry over.** The tuned mixes reach 7.7× to 13.1×, with only `text` at 1 million listings below 8×; their
combination has 7.8× there. The holdout mix reaches 2.7× to 3.3×. No kind's ratio is below 1, but at 25 million listings 11 of the 15 holdout kinds are below 4×.
`instant_results` takes about two thirds of Cedarline's time in that mix. None of these kinds was profiled. Once they are tuned, a new holdout mix is needed.

## Method

Commit `bba20c6` against OpenSearch 3.5.0, with synthetic listings, on 8-core AMD EPYC virtual machines on busy shared hosts. One node has 4 shards, and
shares its machine with the driver and the queue. Heaps are 8 GiB at 1 million listings and 16 GiB at 25 million. Only Cedarline delivers four feeds.

```sh
target="--url URL --pid PID --state FILE --workload storefront --listings N --shards 4 --concurrency 32 --checked-searches 50"
# Mixes. At 25 million: --duration 12s --rounds 3. Cedarline also needs --queue-url, and has --warmup 120s after its start.
bin/cedarline bench storefront $target --warmup 10s --duration 10s
# Kinds. At 25 million: --duration 8s --per-kind 4s.
bin/cedarline bench storefront $target --warmup 5s --duration 5s --per-kind 2s --no-caches
# Holdout, with 16 closed-loop clients, beside edits. Mix phases take 15 to 30 s.
bin/cedarline bench steady $target --search-rate 1 --edit-rate 1875 --bulk-size 100 --warmup 1s --duration 300s &
experiments/holdout_mix.py measure --url URL --index INDEX --pid PID --seed 2 \
  --warmup-seconds 20 --idle-seconds 8 --mix-seconds 30 --kind-seconds 4
```

| Term | Meaning |
|---|---|
| Gross | The process's CPU time over its successful searches, with nothing subtracted. |
| Net | The same, less the edits at the cost of the edits-only phase. For the holdout mix, less the lower of the two idle rates. No net figure of `bench` was below its query phase. |
| Ratio | The median net figure of OpenSearch's faster configuration, over Cedarline's. |
| Worst | OpenSearch's cheapest run in any configuration, over Cedarline's most expensive run. |
| Caches off | `index.requests.cache.enable` is false. `request_cache=false` alone leaves the aggregation cache on. |
| OpenSearch default | The node settings of `bin/opensearch-peer`, and default index settings. |
| Sorted | An index sort by `created_at`, without the cache of filters, as in `docs/benchmark.md`. |
| Sorted and cached | The same index, reopened with the cache of filters. An unsorted index of 25 million listings was not measured. |

Tables list every run in order, in CPU ms per search.

### The two machines at 25 million

One disk does not hold both indices, so each server had its own machine and seed. The same Java job ran on 8 threads of each, several times between
the runs; the table has its CPU time per thread. Cedarline's machine was the slower one, and no figure is corrected for that.

| Machine | Dependent reads of 256 MiB, ms | Binary searches in 16 KiB, ms |
|---|---|---|
| Cedarline's | 1,635 (1,522–1,757) | 1,783 (1,654–1,998) |
| OpenSearch's | 1,104 (941–1,871) | 1,574 (1,474–1,847) |

## The tuned mixes

With caches. The result cache answered about 16% of the whole mix at 1 million listings, and 7% at 25 million.

### 1 million listings, alternating on one machine

|  | Cedarline, net | Cedarline, gross | Its query phase | OpenSearch sorted, net | OpenSearch sorted, gross | OpenSearch default, net | OpenSearch default, gross | Ratio (worst) |
|---|---|---|---|---|---|---|---|---|
| `all` | 0.73, 0.61, 0.79 | 0.78, 0.68, 0.84 | 0.42, 0.37, 0.45 | 6.32, 5.72, 5.12 | 7.01, 6.35, 5.70 | 6.00, 5.64, 5.84 | 6.60, 6.15, 6.73 | 7.8 (6.5) |
| `ranked` | 0.48, 0.41, 0.47 | 0.51, 0.45, 0.50 | 0.27, 0.24, 0.27 | 3.87, 3.95, 3.98 | 4.37, 4.43, 4.49 | 3.86, 3.76, 3.92 | 4.25, 4.07, 4.46 | 8.2 (7.9) |
| `text` | 0.60, 0.60, 0.61 | 0.64, 0.66, 0.65 | 0.36, 0.35, 0.36 | 5.11, 4.67, 4.54 | 5.77, 5.20, 5.06 | 5.12, 4.64, 4.51 | 5.64, 5.00, 5.11 | 7.7 (7.4) |
| `navigation` | 0.71, 0.63, 0.60 | 0.76, 0.69, 0.63 | 0.40, 0.37, 0.35 | 7.03, 6.71, 7.22 | 7.96, 7.43, 7.97 | 7.79, 7.92, 7.01 | 8.55, 8.63, 8.07 | 11.2 (9.5) |

### 25 million listings

Cedarline's three runs are consecutive rounds of one process, as are OpenSearch's first three. OpenSearch's other three ran at the same time as
Cedarline's. A phase of OpenSearch has only about 800 to 2,500 searches, so its figures vary by up to 1.8×.

|  | Cedarline, net | Cedarline, gross | Its query phase | OpenSearch sorted, net | OpenSearch sorted, gross | OpenSearch sorted and cached, net | OpenSearch sorted and cached, gross | Ratio (worst) |
|---|---|---|---|---|---|---|---|---|
| `all` | 4.61, 4.18, 4.61 | 5.35, 4.80, 5.25 | 2.98, 2.99, 3.12 | 66.1, 59.9, 48.1, 43.8 | 79.3, 71.1, 54.8, 51.1 | 61.4, 48.0 | 72.2, 54.6 | 11.7 (9.5) |
| `ranked` | 3.52, 3.43, 2.97 | 4.10, 4.03, 3.37 | 2.09, 2.24, 1.87 | 45.7, 30.7, 50.4, 56.5 | 52.8, 36.0, 57.3, 65.2 | 37.1, 52.7 | 43.7, 59.6 | 13.1 (8.7) |
| `text` | 4.39, 4.12, 3.58 | 5.14, 4.83, 4.15 | 2.83, 2.87, 2.35 | 43.4, 41.1, 43.9, 43.0 | 49.6, 47.9, 49.8, 49.8 | 36.5, 33.7 | 42.3, 38.4 | 8.5 (7.7) |
| `navigation` | 5.01, 5.35, 4.57 | 5.78, 6.18, 5.22 | 3.79, 4.12, 3.56 | 93.5, 65.8, 61.3, 60.2 | 110, 76.0, 69.9, 71.8 | 78.4, 85.2 | 91.8, 95.8 | 12.7 (11.3) |

## The tuned kinds, with caches off

### 1 million listings, alternating on a second machine

|  | Cedarline, net | Cedarline, gross | Its query phase | OpenSearch sorted, net | OpenSearch sorted, gross | OpenSearch default, net | OpenSearch default, gross | Ratio (worst) |
|---|---|---|---|---|---|---|---|---|
| `all` | 0.76, 0.89, 0.79 | 0.85, 0.96, 0.86 | 0.48, 0.55, 0.51 | 5.35, 6.61, 6.41 | 6.27, 7.68, 7.13 | 7.02, 7.38, 9.25 | 7.85, 8.82, 10.8 | 8.2 (6.0) |
| `ranked` | 0.49, 0.57, 0.56 | 0.54, 0.61, 0.61 | 0.30, 0.33, 0.32 | 4.73, 3.70, 3.80 | 5.52, 4.25, 4.33 | 4.83, 6.51, 4.33 | 5.32, 7.63, 4.98 | 6.8 (6.6) |
| `text` | 0.67, 0.77, 0.79 | 0.75, 0.84, 0.86 | 0.43, 0.49, 0.50 | 5.48, 4.95, 6.18 | 6.28, 5.53, 6.85 | 5.38, 4.85, 6.77 | 5.97, 5.58, 7.76 | 6.9 (6.1) |
| `navigation` | 0.88, 0.98, 0.97 | 0.98, 1.05, 1.05 | 0.60, 0.61, 0.64 | 9.30, 8.66, 9.25 | 10.9, 9.74, 10.3 | 9.45, 8.58, 10.2 | 10.5, 9.88, 11.1 | 9.5 (8.8) |
| `age_decay` | 0.53, 0.44, 0.43 | 0.57, 0.49, 0.48 | 0.26, 0.25, 0.25 | 3.02, 3.31, 4.21 | 3.40, 3.65, 4.56 | 4.28, 3.48, 5.16 | 4.67, 3.97, 5.92 | 7.5 (5.7) |
| `quality_factor` | 0.46, 0.47, 0.52 | 0.50, 0.50, 0.56 | 0.24, 0.25, 0.27 | 3.40, 3.61, 3.34 | 3.87, 4.16, 3.74 | 4.16, 3.46, 5.66 | 4.61, 3.95, 6.42 | 7.3 (6.4) |
| `promoted` | 0.46, 0.42, 0.49 | 0.52, 0.46, 0.53 | 0.24, 0.23, 0.25 | 3.33, 3.22, 3.49 | 3.85, 3.55, 3.89 | 3.52, 3.24, 4.36 | 3.83, 3.73, 4.92 | 7.3 (6.5) |
| `full_ranking` | 0.53, 0.57, 0.55 | 0.59, 0.62, 0.58 | 0.31, 0.33, 0.32 | 4.19, 4.06, 3.55 | 4.76, 4.56, 4.06 | 4.12, 4.60, 3.98 | 4.49, 5.26, 4.69 | 7.4 (6.2) |
| `distance_decay` | 0.49, 0.51, 0.52 | 0.53, 0.54, 0.55 | 0.27, 0.28, 0.29 | 4.80, 4.19, 3.71 | 5.40, 4.66, 4.11 | 4.04, 3.87, 4.57 | 4.39, 4.40, 5.28 | 8.0 (7.2) |
| `ranked_category` | 0.71, 0.76, 0.75 | 0.77, 0.83, 0.82 | 0.50, 0.53, 0.53 | 9.01, 9.11, 9.47 | 10.4, 10.4, 10.3 | 10.9, 10.6, 14.7 | 12.0, 11.8, 16.2 | 12.2 (11.9) |
| `plain` | 0.40, 0.44, 0.39 | 0.43, 0.48, 0.43 | 0.20, 0.23, 0.21 | 2.58, 2.72, 2.30 | 2.99, 3.20, 2.54 | 3.16, 3.10, 2.83 | 3.40, 3.57, 3.21 | 6.5 (5.2) |
| `synonyms` | 1.24, 1.00, 1.19 | 1.35, 1.10, 1.28 | 0.88, 0.73, 0.89 | 10.5, 11.0, 9.17 | 12.6, 12.7, 10.2 | 9.95, 11.3, 9.60 | 11.0, 13.1, 11.7 | 8.4 (7.4) |
| `sloppy_phrase` | 0.84, 0.75, 0.81 | 0.93, 0.80, 0.88 | 0.53, 0.48, 0.52 | 6.73, 5.50, 5.22 | 7.66, 6.31, 5.84 | 6.14, 5.96, 5.99 | 6.65, 6.72, 6.85 | 6.8 (6.2) |
| `cross_fields` | 0.47, 0.48, 0.63 | 0.51, 0.52, 0.66 | 0.26, 0.27, 0.29 | 2.23, 3.88, 2.74 | 2.51, 4.36, 3.06 | 2.70, 3.23, 3.10 | 3.05, 3.65, 3.70 | 5.7 (3.5) |
| `score_then_id` | 0.41, 0.52, 0.49 | 0.47, 0.55, 0.51 | 0.23, 0.29, 0.26 | 3.25, 3.39, 2.37 | 3.85, 3.90, 2.75 | 3.21, 2.87, 3.67 | 3.57, 3.38, 4.34 | 6.5 (4.5) |
| `collapse` | 0.37, 0.53, 0.52 | 0.39, 0.58, 0.56 | 0.21, 0.28, 0.27 | 3.16, 3.14, 3.07 | 3.59, 3.68, 3.46 | 3.83, 3.02, 3.66 | 4.32, 3.60, 4.15 | 6.0 (5.7) |
| `deep_text` | 0.46, 0.64, 0.65 | 0.52, 0.69, 0.68 | 0.33, 0.42, 0.40 | 2.21, 2.57, 1.96 | 2.56, 3.03, 2.25 | 2.52, 2.43, 3.06 | 2.87, 2.81, 3.38 | 3.5 (3.0) |
| `text_facets` | 1.01, 1.07, 0.86 | 1.13, 1.16, 0.94 | 0.63, 0.66, 0.55 | 6.74, 8.41, 6.09 | 7.72, 9.49, 6.61 | 6.56, 5.32, 7.19 | 7.24, 6.31, 8.87 | 6.5 (5.0) |
| `integer_category` | 0.35, 0.48, 0.44 | 0.39, 0.52, 0.48 | 0.19, 0.24, 0.22 | 3.89, 3.90, 4.39 | 4.49, 4.37, 4.73 | 4.08, 4.68, 6.25 | 4.39, 5.30, 7.12 | 8.9 (8.2) |
| `integer_seller` | 0.50, 0.72, 0.70 | 0.56, 0.77, 0.77 | 0.32, 0.41, 0.43 | 2.24, 2.16, 3.77 | 2.75, 2.48, 4.19 | 1.88, 2.54, 2.37 | 2.05, 2.88, 2.75 | 3.2 (2.6) |
| `price_then_id` | 0.51, 0.58, 0.51 | 0.57, 0.62, 0.54 | 0.30, 0.34, 0.30 | 5.70, 6.00, 6.10 | 6.72, 6.48, 7.05 | 5.74, 5.08, 5.55 | 6.37, 5.92, 6.34 | 10.8 (8.8) |
| `sales_then_sku` | 0.42, 0.51, 0.47 | 0.45, 0.56, 0.51 | 0.24, 0.29, 0.26 | 6.14, 6.13, 6.22 | 7.09, 6.97, 6.84 | 5.08, 5.53, 4.93 | 5.53, 6.22, 5.80 | 10.9 (9.6) |
| `deep_category` | 1.14, 1.45, 1.35 | 1.26, 1.56, 1.40 | 0.80, 0.91, 0.83 | 6.47, 5.83, 6.19 | 7.80, 6.31, 6.96 | 6.58, 6.92, 7.14 | 7.47, 8.01, 8.06 | 4.6 (4.0) |
| `search_after` | 0.64, 0.75, 0.75 | 0.72, 0.81, 0.80 | 0.38, 0.43, 0.40 | 6.30, 6.76, 6.39 | 6.90, 7.59, 7.04 | 5.51, 5.28, 4.84 | 6.00, 6.24, 5.47 | 7.1 (6.5) |
| `filter_facets` | 1.50, 1.45, 1.60 | 1.64, 1.55, 1.66 | 1.04, 0.95, 1.03 | 16.8, 17.9, 18.5 | 19.6, 20.4, 20.1 | 15.1, 14.5, 12.7 | 16.8, 17.1, 14.8 | 9.7 (8.0) |
| `post_filter` | 1.60, 1.70, 2.43 | 1.73, 1.80, 2.56 | 1.18, 1.19, 1.42 | 21.3, 24.2, 27.1 | 23.5, 26.6, 30.1 | 26.0, 20.6, 21.0 | 28.8, 23.3, 23.4 | 12.4 (8.5) |
| `sub_aggregation` | 1.57, 1.38, 1.68 | 1.74, 1.48, 1.79 | 1.20, 1.06, 1.21 | 8.54, 12.0, 10.8 | 9.65, 14.2, 12.2 | 13.1, 14.5, 13.3 | 14.5, 16.8, 14.4 | 6.9 (5.1) |

### 25 million listings

|  | Cedarline, net | Cedarline, gross | Its query phase | OpenSearch sorted, net | OpenSearch sorted, gross | OpenSearch sorted and cached, net | OpenSearch sorted and cached, gross | Ratio (worst) |
|---|---|---|---|---|---|---|---|---|
| `all` | 5.36 | 6.09 | 3.87 | 63.7 | 76.9 | 46.6 | 55.2 | 8.7 (8.7) |
| `ranked` | 3.17 | 3.63 | 1.94 | 33.2 | 37.5 | 42.8 | 50.8 | 10.5 (10.5) |
| `text` | 3.78 | 4.35 | 2.62 | 58.0 | 66.6 | 34.1 | 42.2 | 9.0 (9.0) |
| `navigation` | 5.87 | 6.50 | 4.84 | 110 | 128 | 43.4 | 53.2 | 7.4 (7.4) |
| `age_decay` | 2.25 | 2.48 | 1.35 | 43.0 | 49.6 | 43.4 | 52.4 | 19.1 (19.1) |
| `quality_factor` | 2.53 | 2.89 | 1.51 | 25.8 | 30.4 | 39.2 | 46.4 | 10.2 (10.2) |
| `promoted` | 2.45 | 2.80 | 1.37 | 38.6 | 43.7 | 33.4 | 39.5 | 13.7 (13.7) |
| `full_ranking` | 3.01 | 3.40 | 2.10 | 56.5 | 65.5 | 41.0 | 49.1 | 13.6 (13.6) |
| `distance_decay` | 2.65 | 3.01 | 1.68 | 106 | 116 | 51.4 | 60.6 | 19.4 (19.4) |
| `ranked_category` | 2.06 | 2.32 | 1.74 | 199 | 227 | 117 | 140 | 56.8 (56.8) |
| `plain` | 1.92 | 2.20 | 1.12 | 21.0 | 24.4 | 8.56 | 10.0 | 4.5 (4.5) |
| `synonyms` | 6.25 | 7.02 | 4.53 | 88.0 | 102 | 54.1 | 65.2 | 8.6 (8.6) |
| `sloppy_phrase` | 4.79 | 5.40 | 3.23 | 49.7 | 56.4 | 75.4 | 91.9 | 10.4 (10.4) |
| `cross_fields` | 2.65 | 2.97 | 1.54 | 11.5 | 13.4 | 17.0 | 20.4 | 4.4 (4.4) |
| `score_then_id` | 2.46 | 2.76 | 1.45 | 18.2 | 21.8 | 15.2 | 18.0 | 6.2 (6.2) |
| `collapse` | 2.58 | 2.88 | 1.28 | 26.9 | 30.5 | 25.6 | 30.5 | 9.9 (9.9) |
| `deep_text` | 3.42 | 3.90 | 2.06 | 18.6 | 21.7 | 16.2 | 18.9 | 4.7 (4.7) |
| `text_facets` | 9.18 | 10.5 | 7.55 | 69.1 | 78.6 | 58.0 | 67.0 | 6.3 (6.3) |
| `integer_category` | 1.67 | 1.85 | 1.11 | 22.3 | 25.4 | 22.8 | 28.2 | 13.4 (13.4) |
| `integer_seller` | 2.83 | 3.20 | 1.12 | 4.28 | 5.02 | 5.43 | 6.46 | 1.5 (1.5) |
| `price_then_id` | 1.26 | 1.42 | 0.84 | 43.7 | 49.4 | 26.5 | 31.4 | 21.0 (21.0) |
| `sales_then_sku` | 0.76 | 0.88 | 0.50 | 33.8 | 39.7 | 21.4 | 25.4 | 28.2 (28.2) |
| `deep_category` | 2.37 | 2.72 | 1.46 | 33.7 | 38.8 | 32.7 | 39.3 | 13.8 (13.8) |
| `search_after` | 6.19 | 6.76 | 4.47 | 45.7 | 52.1 | 37.9 | 46.8 | 6.1 (6.1) |
| `filter_facets` | 19.2 | 21.6 | 16.1 | 170 | 192 | 134 | 156 | 7.0 (7.0) |
| `post_filter` | 18.8 | 21.1 | 16.5 | 359 | 413 | 268 | 313 | 14.3 (14.3) |
| `sub_aggregation` | 17.9 | 19.5 | 16.8 | 103 | 119 | 125 | 149 | 5.7 (5.7) |

## The holdout mix

At 1 million listings the servers alternate on a third machine, with equal seeds. Only OpenSearch's default configuration was repeated, because it was
the faster one in a first run: 16.9 ms gross, against 21.6 sorted.

### 1 million listings, with edits and caches

|  | Cedarline, net | Cedarline, gross | OpenSearch default, net | OpenSearch default, gross | Ratio (worst) |
|---|---|---|---|---|---|
| `mix` | 6.52, 5.83, 5.82 | 7.08, 6.30, 6.26 | 16.3, 19.0, 20.2 | 18.3, 21.0, 22.6 | 3.3 (2.5) |

### 1 million listings, with edits and caches off

|  | Cedarline, net | Cedarline, gross | OpenSearch default, net | OpenSearch default, gross | Ratio (worst) |
|---|---|---|---|---|---|
| `mix` | 6.21, 5.46, 6.20 | 6.94, 5.97, 6.73 | 19.5, 17.8, 18.9 | 22.2, 19.9, 21.9 | 3.1 (2.9) |

### 1 million listings, without edits and with caches off

The Python clients cannot saturate the server with the cheap kinds, so edits would be a large part of their CPU time.

|  | Cedarline, gross | OpenSearch default, gross | Ratio (worst) |
|---|---|---|---|
| `mix` | 5.69, 4.83, 5.76 | 16.3, 20.7, 16.8 | 3.0 (2.8) |
| `keyword_results` | 0.95, 0.88, 0.82 | 3.28, 3.66, 3.50 | 4.0 (3.4) |
| `ranked_results` | 2.99, 3.15, 3.66 | 17.4, 18.4, 21.3 | 5.9 (4.8) |
| `instant_results` | 92.1, 78.2, 122 | 194, 142, 347 | 2.1 (1.2) |
| `misspelling_retry` | 5.38, 5.59, 5.42 | 16.4, 15.8, 13.8 | 2.9 (2.5) |
| `autocomplete` | 1.17, 1.20, 1.08 | 5.84, 4.98, 4.49 | 4.3 (3.8) |
| `category_page` | 3.97, 3.84, 3.83 | 23.4, 21.6, 19.2 | 5.6 (4.8) |
| `refined_category` | 2.37, 2.55, 2.23 | 18.1, 18.1, 17.5 | 7.6 (6.9) |
| `infinite_scroll` | 1.06, 1.01, 0.97 | 9.76, 9.14, 10.1 | 9.7 (8.6) |
| `seller_page` | 0.67, 0.59, 0.66 | 2.87, 2.89, 3.14 | 4.4 (4.3) |
| `related_items` | 1.66, 1.52, 2.07 | 9.35, 10.4, 10.2 | 6.1 (4.5) |
| `nearby_results` | 1.34, 1.44, 1.54 | 6.09, 6.05, 6.03 | 4.2 (3.9) |
| `map_viewport` | 2.50, 2.20, 3.37 | 5.33, 4.51, 4.65 | 1.9 (1.3) |
| `promoted_carousel` | 0.94, 0.85, 0.80 | 6.07, 5.46, 5.17 | 6.4 (5.5) |
| `saved_items` | 0.54, 0.39, 0.45 | 1.19, 1.16, 1.17 | 2.6 (2.2) |
| `saved_search` | 0.47, 0.46, 0.49 | 2.91, 2.86, 2.66 | 6.0 (5.5) |

### 25 million listings, with edits and caches

|  | Cedarline, net | Cedarline, gross | OpenSearch sorted, net | OpenSearch sorted, gross | OpenSearch sorted and cached, net | OpenSearch sorted and cached, gross | Ratio (worst) |
|---|---|---|---|---|---|---|---|
| `mix` | 68.0 | 77.1 | 211 | 266 | 243 | 277 | 3.1 (3.1) |

### 25 million listings, with edits and caches off

A mix phase has only 700 to 4,000 searches, and `instant_results` alone has fewer than 100. The sorted runs of OpenSearch have other request seeds.

|  | Cedarline, net | Cedarline, gross | OpenSearch sorted, net | OpenSearch sorted, gross | OpenSearch sorted and cached, net | OpenSearch sorted and cached, gross | Ratio (worst) |
|---|---|---|---|---|---|---|---|
| `mix` | 67.5, 74.1 | 78.5, 85.8 | 194 | 223 | 258, 217 | 298, 251 | 2.7 (2.6) |
| `keyword_results` | 4.45 | 5.32 | 10.1 | 11.8 | 18.4 | 21.4 | 2.3 (2.3) |
| `ranked_results` | 21.5 | 24.9 | 157 | 183 | 229 | 265 | 7.3 (7.3) |
| `instant_results` | 1189 | 1419 | 1709 | 2024 | 2463 | 2864 | 1.4 (1.4) |
| `misspelling_retry` | 56.6 | 65.0 | 72.6 | 83.5 | 96.1 | 111 | 1.3 (1.3) |
| `autocomplete` | 19.0 | 21.8 | 24.2 | 28.1 | 29.9 | 34.5 | 1.3 (1.3) |
| `category_page` | 96.5 | 111 | 186 | 214 | 262 | 302 | 1.9 (1.9) |
| `refined_category` | 30.9 | 35.8 | 165 | 190 | 240 | 277 | 5.3 (5.3) |
| `infinite_scroll` | 6.54 | 7.81 | 22.6 | 26.2 | 27.4 | 31.7 | 3.5 (3.5) |
| `seller_page` | 1.83 | 2.29 | 4.73 | 5.67 | 3.73 | 4.53 | 2.0 (2.0) |
| `related_items` | 11.4 | 13.3 | 103 | 119 | 98.8 | 114 | 8.6 (8.6) |
| `nearby_results` | 13.3 | 15.5 | 19.5 | 22.7 | 23.7 | 27.5 | 1.5 (1.5) |
| `map_viewport` | 20.6 | 24.1 | 28.3 | 32.9 | 29.4 | 34.1 | 1.4 (1.4) |
| `promoted_carousel` | 6.12 | 7.17 | 49.4 | 57.0 | 68.0 | 78.3 | 8.1 (8.1) |
| `saved_items` | 1.13 | 1.46 | 2.59 | 3.14 | 3.32 | 4.00 | 2.3 (2.3) |
| `saved_search` | 3.15 | 3.74 | 8.79 | 10.4 | 9.61 | 11.3 | 2.8 (2.8) |

In Cedarline's first run, 1,093 of the 2,620 searches of the 20 s warm-up failed, although the node was 12 minutes old and had served the tuned mixes. So did 682 of 728
with `instant_results` alone. The first error of each phase, the only one recorded, was a 429 for a search that had waited over 1 s. The clients do not back off,
which inflates these counts. The concurrent `bench steady`, at one search per second, had 21 failures, and its checks passed.
No other phase in these tables had a failure. OpenSearch queued such searches instead.

### Answers

`holdout_mix.py compare` sent 750 requests to two indices of the same 999,999 listings in one shard. It compares totals, aggregations, sort values and
scores, but not ids, sources or highlights. It ran with seed 1 on commit `d786163`, and with seed 2 on `bba20c6`. No request failed.

| Differing answers | Seed 1 | Seed 2 | Cause |
|---|---|---|---|
| `match_phrase_prefix` | 9 | 13 | Presumably the documented choice of terms beyond `max_expansions`; not confirmed by merging to one segment. |
| Scores, and so the order, for two fuzzy words that are one edit apart | 1 | 1 | Below. Totals and aggregations are equal. |

In `heca zeca`, both words expand to `title:heca`. OpenSearch's explanation shows one clause for it, with the sum of the boosts and a blended document
frequency of 15,885. The other terms have 49,814. With that frequency for `heca` too, its score of 34.505 becomes Cedarline's 31.179. Why the servers keep
different frequencies was not traced, and the second case, `geca jeca`, was not analyzed.

## Edits, memory and loading

CPU µs per edit in the edits-only phases:

| Runs | Cedarline | OpenSearch |
|---|---|---|
| Mixes, 1 million | 239, 318, 199 | sorted: 457, 381, 396; default: 347, 311, 475 |
| Kinds, 1 million | 338, 262, 235 | sorted: 528, 482, 426; default: 373, 542, 510 |
| Mixes, 25 million | 477, 530, 447 | sorted: 613, 633, 514, 597; sorted and cached: 622, 451 |
| Kinds, 25 million | 415 | sorted: 570; sorted and cached: 677 |

At this rate OpenSearch takes only 1.3 to 1.5 times as much per edit. `docs/performance.md` has the memory, read after the runs of the mixes. At 25 million listings
resident data was at its limit: 303,884 searches had 48,156 shortages, and no fallback to Lucene. At 1 million there was neither.

| Listings loaded per second | Cedarline | OpenSearch default | OpenSearch sorted |
|---|---|---|---|
| 1 million, on each machine | 30,886 (commit `d786163`); 35,300; 33,142 | 51,736; 49,097; 56,510 | 42,403; 29,349; 33,700 |
| 25 million | 29,919, with an earlier build | | 56,217 |

Cedarline's loads and the last two sorted loads of 1 million were the first work of a new JVM. The other loads of 1 million were not.

## Runs that are not in the tables

- Commit `90d1c22`, on the same 25 million listings with caches off, took 25.5 and 22.8 ms gross, against OpenSearch's 57.7 and 50.5. Its edits-only phases
  cost 1.5 and 2.1 ms per edit, so `cpu_micros_per_search` was often below the query phase alone. That is why gross figures are listed. How much of
  the gain since then is due to the code, and how much to finished merges or the host, was not separated.
- A rehearsal of the holdout mix on commit `d786163` at 25 million listings took 96.6 ms gross with `request_cache=false`, and 139 ms with defaults.
  The node used 2.2 to 3.2 cores in its idle phases. In the first 120 s after its restart, 3,575 of 10,310 searches failed, as did 1,389 of 1,438 of
  `instant_results` alone and 4 of `saved_items`. The first error of each phase was a 429, and the clients do not back off.
- A rehearsal of the holdout mix at 1 million listings, after only 25 s of warm-up, took 13.6 ms gross.
- OpenSearch's warm-up runs of the whole tuned mix at 1 million took, gross, 6.3 and 7.1 ms by default, 8.9 and 9.2 sorted, and 9.6 and 7.6 sorted and cached.
