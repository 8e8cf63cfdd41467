# writes-4: a setting that was acknowledged during a rollover did not hold yet

Found by a model tester (writes).

## Symptom

In the phase `switching`, `expiry.after` was raised from `1h` to `365d`. Day-old documents that were written after the acknowledgement
were deleted, for up to 463 ms.

## Cause and fix

The request logged only the generation that searches use. After the switch that is the new one, but shards enforce the old one until
`FinishRollover`. It now logs both. Reading the code showed two more ways to the same effect:

- A shard ignores the definition of a generation that it has not begun. If a delayed `BeginRollover` then brought the older version, and the
  shard's leader received no cluster state, the rollover activated the replaced setting. `RolloverRunner` now logs the current definition
  before `FinishRollover`. Waiting for the version in the shard's report was rejected on paper: new dynamic fields could postpone it repeatedly.
- A rollover that itself raises `expiry.after` shows the new value from the switch on. A document now expires only if it has expired under both
  generations.

A scan in progress needed no change: each deletion is evaluated under the settings at its position in the log.

## Tests

`ExpirySafetyTest.settingThatIsAcknowledgedAfterTheSwitchOfARolloverHolds` and `settingHoldsInAShardThatBeginsItsRolloverAfterTheChange`;
`ExpiryTest.longerDelayOfAPendingGenerationHoldsUntilItsRolloverIsAborted`. All fail without the fixes.

## Cost

One more command per shard for a settings change during a rollover, and one before the rollover finishes. During a rollover, expiry parses
each candidate twice.
