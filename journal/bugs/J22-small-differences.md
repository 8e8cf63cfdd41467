# J22: small wrong answers

**Found by** reviews of several designs; the [list of findings](../findings/README.md) names them.

| Case | Result |
|---|---|
| `_shards.total` of a write was 2 with three voters | **Fixed.** `LeaderLog` reported `number_of_replicas` plus one, and now reports the voters if they are more. `shards_total_omits_third_voter.py` failed before, and stays in CI. |
| `YYYY` alone reads 2020 as 2019-12-30 | **Fixed** for new indices; see below. |
| `NOW` may be cached | **No bug**, by the code: `DateFormat` accepts only `now`, which `ClockUse` recognises. |
| A 429 for a search of many indices that can never fit | **Fixed.** Each of its queries had an account of its own, and counted the others as other requests. `MemoryPool.forRequest` adds them up, and answers 413 (`MemoryPoolTest`). On three idle nodes, eight of eight such searches then got 413. A search near the limit can get it although other timing would have fit. |
| `pretty` is dropped when memory is short | **Open**; `ResponseFormatTest` has the expected failure. A refusal would deny that a write was applied, and indenting without a reservation could exhaust the heap, so a fix must stream the response. |
| An extra hourly bucket at Lord Howe's clock change | **Fixed.** It was reported for empty buckets, but a comparison showed it for filled ones too. Where a clock change skips the start of a calendar hour, OpenSearch extends the previous bucket; `DateRounding` started one at the change, which is right only for fixed intervals and days. `DateRoundingTest` shows it. 280 histograms across 14 clock changes then equalled those of OpenSearch 3.5. |

## `YYYY`, compared again

OpenSearch 3.5 and Cedarline both index `2020` as 1577664000000 (2019-12-30) and `2021` as 1609718400000 (2021-01-04), and in both a `term` query for `2020` finds its document.
`Y` is Java's week-based year, but a user who names no week means the calendar year. Reading a stored pattern differently would make queries miss the documents that are already indexed.

From `analysis_version` 3, the mapping therefore stores `yyyy` for such a `YYYY`. The stored pattern says how the values were indexed, so `load` and aggregations need no version.
A request's `format` follows its field: `YYYY` is the calendar year unless the field's own format still has it. That also corrects the labels of yearly buckets, where 2021-01-01 printed as 2020.
It applies [from feature level 4](operations-119-week-year-during-upgrade.md). `LoneWeekYearTest` and `search/week_year_alone_gives_previous_year.py` show it.
