# operations-119: the request format `YYYY` gives mixed counts during a rolling upgrade

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: low (wrong answer with status 200; only while releases are mixed, and for dates around 1 January).
- Promise: O8, O10 (old and new nodes work together). It is the remainder of search-50, which gated only indices with saved queries.
- Trigger: a `range` query or `date_range` aggregation with `"format": "YYYY"`, beside nodes of 0.4.0 or 0.3.0.
- Cause: `DateFormat.ofRequest` reads it as the calendar year at every feature level, and each node parses the bound itself.
- Script: `upgrade/week_year_format_mixes_counts_during_upgrade.py`; also seen in both runs of the tester's own check of mixed releases. The control passes. New since 0.4.0.
- `VIOLATION: of 600 documents with one date, the bucket has 210 and the range query 210, with status 200`

## Options, on paper

| Option | Why it was not built |
|---|---|
| Undo the correction of a request's `YYYY` | Bounds would be up to three days off, and 2021-01-01 would print as 2020, for good instead of during an upgrade. |
| Correct it only from `analysis_version` 3 | A search of an older and a newer index would mix both readings for good. |
| Each node asks for the feature level | Nodes learn it at different times, and cached results and running tasks would keep the former reading. |
| The coordinator sends its choice from level 4 | This is the full fix. The choice must reach range queries, aggregations, `fields`, inner searches, scroll ids, by-query plans and the cache keys, and was not attempted. |
