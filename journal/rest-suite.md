# Running OpenSearch's REST suite

## Problem

The comparison on random requests covers only what its generators produce, and they were written from the same understanding as the product. OpenSearch's YAML suite was written by others. Most of it tests features that we lack, so the question was how to keep "expected to fail" from hiding a real failure.

## The runner

It is our own, about 900 lines, because OpenSearch's needs its Gradle build and its test framework. Before trusting it, we ran it against OpenSearch 3.5.0: 796 of the 798 cases that apply passed. One failure was the runner's, which did not read YAML responses. The other tests a newer `unsigned_long` behaviour, as far as we can tell; we did not trace it.

| Way to classify | Verdict |
|---|---|
| Skip lists of files or cases | Rejected. A skipped case checks nothing, and nothing says when it starts to pass. |
| Any 400 counts as unsupported | Rejected. A regression that refuses a supported request would pass. |
| Patterns for the reason of a 400, by feature | Chosen. It also catches cases that expect some error and get one by accident, which would otherwise count as passed. |
| A difference excuses its whole case | Rejected. Thirty cases differ only in an error's wording, and many go on to check results. |
| A difference excuses listed steps, and the case continues | Chosen. |

A pattern that nothing matches fails the run, so the list cannot outlive a fix.

The suite's version skips are evaluated for the checkout's version, not for the 3.0.0 that `GET /` reports, which would have skipped every newer case.

## Setups hide cases

The first run passed 198 of 824 cases. Many of the others never reached their test: one unsupported field in a file's setup fails every case in it.

| Blocker | Cases | Decision |
|---|--:|---|
| `ip` | 66, among them all of `terms` and `range` | Built. |
| `binary`, and then `routing` on one document | 70, all of `exists` | Built `binary`. The runner removes `routing` there, and reports such cases apart. |
| `unsigned_long` | 99 | Not built. Most repeat other files with that type. |

## What it found

| Symptom | Cause |
|---|---|
| The date pattern `e` printed Sunday as 1 | Formatters used American weeks. OpenSearch uses ISO weeks. |
| `exists` on `_index`, `_seq_no` or `_version` matched nothing | They were treated as unmapped. Only the removal of `routing` exposed this. |
| A loop that reuses the first scroll id repeated the second page | The id held the position. OpenSearch's own tests reuse the id, so users' loops will too. |
| `slop` in a `bool_prefix` query was accepted and ignored | It is now a 400. |
| `top_hits` silently lacked the query's `inner_hits` | It is now a 400. |
| A keyword above `ignore_above` was highlighted | The highlighter read the source without that limit. |
| `op_type` in a bulk action was refused; `<logs-{now/M}>` was a 404 | Built; now a 400 that names date math. |

## What the comparison found in the new features

| Symptom | Cause |
|---|---|
| `boosting` with a fuzzy `negative` demoted nothing | Ours, from the new fuzzy expansion: Lucene rewrites that clause inside `createWeight`, after the expanded terms had been looked up. One search in 15 indices met it; the three seeds of CI did not, so it is now a listed search. |
| `fields` gave 6.6992188 for a `half_float` of 6.7 | Ours. Only doc values are rounded. |
| Points in `docvalue_fields` were in another order | The peer sorts their text. |
| `geo_distance` buckets were in another order | The peer keeps the request's order, unlike in `range`. It also miscounts unless the ranges ascend, which we do not copy. |
| `top_hits` with `track_scores` under `global` | The peer fails with "Doc id 0 doesn't match the query". |

## Decisions in the new features

- **External versions.** A delete of an absent document must leave a tombstone, or an older write that arrives late would bring the document back. OpenSearch answers 404 and writes one. Here a 4xx means that nothing was applied and a 2xx is one event, so such a delete is a 200 with an event. Versions stop at 9.2 × 10^18, so that later writes can add one.
- **Field lists** are computed from the source, on the node that fetches it. Stored fields in Lucene would enlarge every index for a feature that is rarely used.
- **Percentiles.** With the requested compression of 100 on three nodes and in the merge, the median of 15,000 uniform values was 7,352 in place of 7,500. Doubling the compression internally brought it within 75. A bucket keeps its first 1,024 values as they are, because a digest allocates its buffers at once.
- **`top_hits`** keeps one Lucene collector for each bucket, and runs its own scorer, so that other aggregations still need no scores. Recording the matches and replaying them for the final buckets would take memory in proportion to the matches; it was not built.

`_forcemerge` and `_stats` follow what OpenSearch Benchmark's source asks for. Benchmark itself could not be installed here, so it has not been run.

## What the new features cost

Server CPU per search in µs, on one node of each engine on the same 8-core virtual machine: 500,000
synthetic documents in 4 shards, a one-term `match` with 10 hits, result caches off. Each feature ran for
2.5 s on each engine in turn, in six rounds. The table has the last three: median and range. In the first
two, Cedarline had just restarted and was slower on several features, and in the third it was faster on all.

| Feature | Cedarline | OpenSearch 3.5 |
|---|---|---|
| `global` with `terms` | 3,132 (2,467–3,766) | 12,092 (11,446–13,901) |
| `top_hits` under `terms` | 3,626 (2,765–3,980) | 6,102 (4,646–6,175) |
| `percentiles` | 2,819 (2,033–2,974) | 4,515 (3,098–5,008) |
| `percentile_ranks` | 2,085 (1,962–2,560) | 4,661 (2,772–5,080) |
| `extended_stats` | 2,101 (1,087–2,295) | 2,489 (2,033–4,940) |
| `geo_distance` | 2,233 (2,045–3,225) | 3,231 (2,938–6,658) |
| `fields` and `docvalue_fields` | 783 (659–1,892) | 1,750 (1,566–4,061) |
| `term` on an `ip` block | 505 (408–686) | 2,259 (1,884–2,927) |

Before `global` took batches it cost 30,800 against 15,300, and an `ip` block was level at about 3,500. The
`ip` searches draw from 4,096 blocks, whose matches stay resident, so that row falls from round to round.
