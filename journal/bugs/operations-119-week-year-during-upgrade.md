# operations-119: the request format `YYYY` gives mixed counts during a rolling upgrade

Fixed. A model tester found it on real processes.

- Severity: low (wrong answer with status 200; only while releases are mixed, and for dates around 1 January).
- Promise: O8, O10 (old and new nodes work together). It is the remainder of search-50, which gated only indices with saved queries.
- Trigger: a `range` query or `date_range` aggregation with `"format": "YYYY"`, beside nodes of 0.4.0 or 0.3.0.
- Cause: `DateFormat.ofRequest` read it as the calendar year at every feature level, and each node parsed the bound itself.
- Script: `upgrade/week_year_format_mixes_counts_during_upgrade.py`; also seen in both runs of the tester's own check of mixed releases. The control passes. New since 0.4.0.
- `VIOLATION: of 600 documents with one date, the bucket has 210 and the range query 210, with status 200`

## Fix

From level 4, the coordinator prefixes such a `format` with a marker (`CalendarYears`). A node reads an unmarked pattern as 0.4.0 does, except in a range query on an index with
`analysis_version` 3, whose saved queries have no marker. The marker is in the request's JSON, so inner searches, scroll ids and cache keys have it. A by-query task is marked if its plan
is from level 4, so raising the level does not change a running task or scroll.

- Tests: `LoneWeekYearTest.yearIsWeekBasedUntilTheCoordinatorIsAtLevel4`, which failed with the former reading, and `search/request_year_is_calendar_year_in_every_api.py`.
- Cost: the correction waits for level 4. Each search there takes one more traversal of its JSON, and a `wrapper` is decoded twice.
  `search/request_year_is_week_based_at_level_3.py` shows the reading below that level, and is expected to fail.

## Options that were not built

| Option | Why it was not built |
|---|---|
| Undo the correction of a request's `YYYY` | Bounds would be up to three days off, and 2021-01-01 would print as 2020, for good instead of during an upgrade. |
| Correct it only from `analysis_version` 3 | A search of an older and a newer index would mix both readings for good. |
| Each node asks for the feature level | Nodes learn it at different times, and cached results and running tasks would keep the former reading. |
| A flag in the request | It would have to reach range queries, aggregations, `fields`, inner searches, scroll ids, by-query plans and the cache keys one by one. |
| The coordinator replaces `YYYY` by `yyyy` | It would need each field's mapping: a field that has indexed week-based years keeps them, and `JPY 0` is a number's format. |
