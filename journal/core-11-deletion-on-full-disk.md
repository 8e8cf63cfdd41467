# core-11: deleting an index freed nothing on a completely full disk

Found by a model tester (core).

## Symptom

The deletion was acknowledged, and then failed on `registry.tmp` forever.

## Cause

The registry must record a deletion before the log and its vote go, and that needs space.

## Fix

If the record does not fit, the replica's store and search index go first. The log stays until the record is durable. Only a deleted index
is treated so.

## Test

`CopyTest.deletesAnIndexOnADiskWithoutFreeSpace`.

## Cost and limits

None.
