# core-6: a refused copy kept its export and the source's log

Found by a model tester (core).

## Symptom

A target without space asked for the same 658 MB export every second, long after the shard had shrunk to a few MiB.

## Cause

The refusal did not end the session, and each attempt renewed it.

## Fix

A refusal for lack of space ends the session. The target waits 20 s, because each attempt now costs a new export.

## Test

`CopyTest.refusedCopyReleasesTheExportAndTheLogOfItsSource`.

## Cost and limits

While a copy does not fit, its source exports and reads the replica again after each wait.
