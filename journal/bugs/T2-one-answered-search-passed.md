# T2: `HousekeepingUnderLoadIT` passed if one search was answered

Found by a review of [its measurements](../live-housekeeping-measurements.md), in which a run passed with 39 of 1,424 searches failed.

- **Cause.** The test counted failures, but asserted only a positive number of answers.
- **Measurement.** On two cores, six kills gave six failures in 1,664 searches: each time the request in flight at the killed node.
- **Fix.** The other nodes must answer a search before a killed one restarts. One failure is allowed for each kill, and one for every 50 answers,
  because a busy node may shed searches.
- **Planted bug.** Searches got 503 while a rollover had two generations. The test failed, with 262 failures beside 1,332 answers.
- **Limit.** An outage of under 2% of the searches passes.
