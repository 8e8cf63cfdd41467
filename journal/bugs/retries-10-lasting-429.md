# retries-10: a bulk whose sources could never fit got 429 on an idle node

Found by a model tester (retries and clocks).

## Symptom

Each identical retry got 429 for the same items, also for saved ones.

## Cause

The check for 413 ignored the request's own body, which the check for 429 counted.

## Fix

Both count it.

## Test

`HttpServerTest.resultsThatNeverFitBesideTheirOwnBodyAreTooLarge`.

## Cost and limits

None.
