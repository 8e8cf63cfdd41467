# core-26: without refreshes, expired outcomes stayed on disk

Found by a model tester of the core, on real processes.

## Symptom

With `refresh_interval: -1`, a store grew to 303 MiB, against 65 MiB in the control. The clock was accelerated.

## Cause

A snapshot held back every partition from its oldest one on, also those that began after it. A search view that is never replaced keeps its
snapshot.

## Fix

`RocksDocumentStore` purges each dropped partition that is in no snapshot's window.

## Failed attempts and rejected options

Replacing an old view regardless was rejected on paper, because it would make writes searchable although refreshes are off.

## Test

`RocksDocumentStoreTest.snapshotDoesNotRetainALaterPartition` fails without the fix. `retries/disabled_refresh_retains_outcomes.py` is the
first case.

## Cost and limits

The partitions that the view can see stay until the next refresh.
