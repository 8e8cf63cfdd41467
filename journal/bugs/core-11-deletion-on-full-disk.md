# core-11: deleting an index freed nothing on a completely full disk

Found by a model tester (core).

## Symptom

The deletion was acknowledged, and then failed on `registry.tmp` forever.

## Cause

The registry must record a deletion before the log and its vote go, and that needs space.

## Fix

If the record does not fit, the replica's store and search index go first. The log stays until the record is durable. Only a deleted index
is treated so.

In seed 6709 of the cluster simulator the record still did not fit, and the replica reopened without its state and failed.
It now stays closed until the deletion is repeated (`CopyTest.replicaOfADeletedIndexDoesNotReopenAfterAFailedDeletion`).

## Test

`CopyTest.deletesAnIndexOnADiskWithoutFreeSpace`.

## Cost and limits

After a crash between the two steps, the replica of the deleted index shows as failed until its deletion is repeated.
