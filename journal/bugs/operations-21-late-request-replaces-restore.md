# operations-21: a paused node deletes the running restore when it resumes

Found by a model tester of operations.

## Symptom

`restore` exited with a 404 for its own index.

## Cause

The first attempt of `PUT /{index}/_restore` arrived after its retry, and replaced the unfinished index.

## Fix

The command sends a `request_id`, from which the index UUID is derived. `BeginRestore` changes nothing if that UUID exists, and refuses a deleted one.

## Test

`RestoreTest.lateAttemptReplacesNeitherItsOwnRetryNorALaterRestore`.

## Cost

It needs feature level 2: a released leader would delete and create one UUID.

## Rejected options and remaining cases

A late request of an earlier run, none of whose attempts arrived in time, still replaces an unfinished restore. That restore then exits with 1.
