# core-10: a start without `log/` deletes every store

Found by a model tester of the log, stores and replication.

## Symptom

`log/` of a single node is moved aside. The node starts, and deletes the only store of its shard.

## Cause

`LogRecovery` reported an empty disk without looking at `stores/`. `DocumentStores.recover` then took each store for the
remainder of an interrupted deletion, which removes the log first.

## Fix

`DurableLogStore.requireLogForState` stops the start if there is no manifest while `stores/`, or `documents/` of 0.1.0, has
content. It runs before the log is opened. A later check would leave a new empty log behind, and the next start would delete the stores.

## Test

`DiskDamageIT.startWithoutTheLogDirectoryIsRefusedAndChangesNoFile`.

## Cost and limit

Deleting `log/` alone no longer wipes a node. If `log/` alone is replaced by an older copy, the stores of replicas that were created
after that copy are still deleted: the disk then looks as it does after an interrupted deletion.

`older_log_deletes_later_store.py` shows the remaining case, and is an expected failure.
