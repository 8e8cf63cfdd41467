# identity-7: a reopened replica got the store that had failed

Found by a model tester (node identity and disks).

## Symptom

After one I/O error in a flush, a replica failed again at each reopening.

## Cause

The fix of [cluster-5](cluster-5-store-io-error.md) reopened the replica, but stores stay open, and RocksDB keeps its error. That fix's test
had no RocksDB, and its script passed although the bug remained.

## Fix

Such a store is closed and opened again, as after a crash. Its directory gets a new number, because snapshots can keep the old instance, and
its lock on the path, alive.

## Test

`RocksDocumentStoreTest.storeIsWritableAgainWhenItIsOpenedAfterAFailedFlush`, `disks/flush_error_stops_shard.py`.

## Cost and limits

The replica replays its log since the last flush.
