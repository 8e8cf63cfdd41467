# retries-7: a retry after the raise of the feature level refreshed the wrong shard

Found by a model tester (retries and clocks).

## Symptom

The response had `forced_refresh`, but a search missed the document.

## Cause

The outcome was found under the id of level 1, but the write kept the hash of its new id.

## Fix

The hash follows the id.

## Test

`DerivedIdTest.retryRefreshesTheShardOfItsOutcomeFromLevelOne`.

## Cost and limits

None.
