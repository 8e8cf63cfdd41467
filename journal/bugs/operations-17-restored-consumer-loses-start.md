# operations-17: a restored consumer loses its `start`

Found by a model tester of operations.

## Symptom

The application's usual `PUT` got 409.

## Cause

`ConsumerRestore` dropped `start`.

## Fix

The consumer is logged at the start of the new feed, and `RestoreReferences` then records its original `start`. Shards keep the position of a
consumer that they know.

## Test

`RestoreIT.consumersKeepTheirStartAndGetOnlyUndeliveredWrites`.

## Cost

Only `earliest` is kept below feature level 2.

## Rejected options and remaining cases

- Passing `start` to the `PUT` would deliver the restored documents again for `snapshot`, and fail for a time.
- An unfinished snapshot becomes `now`, and `restore` says so. Its `PUT` still gets 409, which is better than a false `completed`.
