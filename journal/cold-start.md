# Maintained results through a cold start

## Problem

[At full size](peak-at-full-size.md), `auto` used up its 5 s of debt in the first minute of searches, and dropped its results. By its own estimates, one of 48 owners
spends 125 ms a second on the changes alone. An empty cache has no hits, so its only income was a tenth of the repeated misses. That is about 40 ms a second,
which also repays the debt only after two minutes.

## Options

| Option | Verdict |
|---|---|
| A debt of 30 s | Traffic that hardly repeats would lose six times as much, and a pause would last twelve minutes. Not built. |
| No charge while searches are shed, or credit for shed searches | A client's retries look like repeats, so an overloaded node would maintain results that nobody uses. Not built. |
| Forgive the debt when the rate of repeats has doubled | It needs rate estimates, and the first cache is still dropped. Not built. |
| Repeated misses always earn half of their cost, as hits do | Results that edits always drop would cost up to 50% more, indefinitely. Not built. |
| **The same as an advance of at most 30 s, which surplus savings repay** | Chosen. The extra cost is bounded, and proportional to the repeats. |

## Result

`MaintenanceBudgetTest` models that owner, with misses of 4 ms. Its rates of repeats are guesses from the run's counters. **It is a model of the budget, and no measurement of a cluster.**

| Traffic | Seconds with maintenance, before | After |
|---|---|---|
| 70 s of 60 repeats a second without a hit, after 20 s of 10 | 26 | 70 |
| 600 s of warm traffic, from 30 s after it has reached an exhausted budget | 505 | 600 |
| 500 s without a hit, after a long profitable period | 346 | 500 |

## Cost and limits

Until the advance is spent, maintenance may take half of the repeated misses' cost instead of a tenth. That is under 5% of the searches' cost if under a tenth of them repeat,
plus the debt of 5 s, as before. The limit of 5% is still [not shown on processes](comparison-after-search-work.md).

The first minute's shedding is unchanged. Preloading copies what searches use in other segments, so an index without any search so far loads its resident data inside its first queries.
No fix was attempted.
