# identity-12: an I/O error in a parent's last flush stopped both children

Found by a model tester (node identity and disks).

## Symptom

Both children failed at each reopening, and the reshard stalled.

## Cause

The fix of [identity-7](identity-7-store-keeps-io-error.md) reopened only a shard's own store. A new child starts from its parent's.

## Fix

The store that a shard starts from is reopened, whichever it is.

## Test

`RocksDocumentStoreTest.storeIsWritableAgainWhenItIsOpenedAfterAFailedFlush`, with a split.

## Cost and limits

None.
