# Findings in the fixes for limits, at commit 9250b746

## limits-31 (wrong answer; S6, O8): a histogram undercounts during a rolling upgrade
- Trigger: two of four nodes run 0.2.0; a `histogram` has `offset` and `hard_bounds`.
- Effect: an outer bucket counts 50 of its 100 documents, with 200 and `failed: 0`, through coordinators of both releases.
- Cause: be6d725f changes the collection rule (`HistogramAggregation.findFirstAllowedCode`, `findLastAllowedCode`) without a feature level.
- Runs: 3 of 3; the control passes. 7e6dc71a passes, so it is a regression. 0.2.0 alone has one rule (not run).
- The journal of search-15 names it as a cost; README's known issues and docs/upgrade.md do not.
- Script: upgrade/hard_bounds_undercount_during_upgrade.py

## limits-30 (status; L9, L10): refused collapsed searches leave health green
- Trigger: uploads hold about half of the request memory; searches have `collapse` with `inner_hits` and `max_concurrent_group_searches` 2.
- Effect: 24 of 25 get 429, and health is green without problems. With the default concurrency it was yellow instead of red (one run).
- Cause: `CollapseExpansion` runs each group through `SearchService.search`, and `SearchOutcomes` counts each as a success.
- Runs: 3 of 3; the control is red. 7e6dc71a has it too. 0.2.0 was not run.
- The journal of limits-29 names it as a limit; README's known issues do not.
- Script: health/refused_collapsed_searches_stay_green.py

## Checked without a find
- history_check.py, 120 s, ordinary faults, seed 811: 8,697 acknowledged writes.
- 868 random histograms with bounds, offsets and 17 zone/date pairs equal OpenSearch 3.5. Most empty date buckets with offsets were excluded, because OpenSearch itself crashed on them.
- Six rollovers with conflicting dynamic fields, three with a kill and a pause: exact feed, no stall. One of 86 rejected fields was mapped, at a rollover's start, which fits the listed rest of core-35.
- Bootstrap with a foreign seed: majority, tie (409), silent seed (503).
- `_analyze`: cancellation with a field, normalizer, synonyms and filter chain; 504 after 30.1 s.
- Keyless update (500), empty keys; the scripts of limits-28 and core-41.

## Leads
- 14 of 15 `_msearch` requests got 429, with yellow health (one run); `MultiSearch.finishSearch` revokes no success.
- A refusal by `SearchService.finishSearch` revokes no success (read only).
- A negative numeric `hard_bounds.min` on a multi-valued date differed from OpenSearch once, as on 7e6dc71a; probably OpenSearch's bug.
- J22's rounding has no feature level either.
- The cost of `validateBeyondBudget` under repeated updates; mapping lookahead in highlighting.

## Tests
- No existing assertion was weakened. `WorkLimitsIT.updateWhoseSourceFilterTimesOutHasAnUnknownOutcome` checks an exact status and type; W2 requires its 500.
- `WorkLimitsIT` has no case for a 504 with the `Idempotency-Key` header, and its new bulk test accepts any 500.
- keyless_update_gets_resendable_504.py and slow_filters_delay_filtered_bulk.py also pass on the unfixed 7e6dc71a here (one run each). Their patterns take about 0.8 s, below the timeouts. The second also passes at 9250b746, although it is an expected failure. Its bulk takes 9.0 s before the fix and 1.2 s after.
