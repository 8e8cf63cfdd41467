# writes-1: `index.expiry.after: "6M"` meant six minutes

Found by a model tester (writes).

- **Symptom.** The setting was acknowledged, and within 12 s expiry deleted 100 of 100 documents that were 1 to 100 days old.
- **Cause.** `TimeValues.parse` lowercased its input. In date math `M` means months. Only `fixed_interval` had a check of its own.
- **Fix.** `TimeValues.parse` refuses `M`, and so does every duration setting in a request. Stored settings still parse, and other
  settings of such an index can be changed. A stored `expiry.after` with `M` disables expiry, in the scan and in the evaluation: neither
  minutes nor the default of `0s` is safe. The other stored durations stay minutes, because replicas of both releases apply
  `idempotency.retention` and must agree. Health lists each such setting under `problems`.
- **Tests.** `IndexSettingsTest` (two tests), `ExpiryTest.storedDelayWithTheUnitOfMonthsExpiresNothing` and
  `ExpirySafetyTest.healthReportsAStoredDelayWithTheUnitOfMonths`. All fail if no text counts as ambiguous.
- **Cost.** A request or option that meant minutes by `M` is refused. An index that meant minutes stops expiring until its setting is
  replaced. A shard leader of 0.2.0 still deletes. No attempt failed.
