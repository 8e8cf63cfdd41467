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

## Cost

Deleting `log/` alone no longer wipes a node.

## The remainder: an older `log/`

With an older copy of `log/`, the start still deleted the stores of later replicas, and of the children of later splits. The disk then looks as it does
after an interrupted deletion or copy. By the code, a damaged frame of `log/wal` before a group's creation had the same effect.

| Option | Outcome |
|---|---|
| A file outside `log/` records the batch of the last new group, and an older log is refused | Rejected on paper. A directory of 0.2.0 has no such file, and a damaged `log/wal` must not stop the start. |
| Mark a store as disposable before a deletion or copy | Rejected on paper. What 0.2.0 left behind has no mark. |
| Report the store as a `FAILED` replica, which placement deletes | Rejected on paper. A plain kill during a deletion would show a failed replica. |
| **The start deletes nothing, and the cluster decides** | Chosen. It needs no new file and no refusal. |

State without a log is an *orphan*; that includes the metadata snapshot. A copy from a peer replaces it. `OrphanReconciler` deletes it once the metadata
leader shows that its index is deleted, or that no route of its range names the node. No empty initial member is created over it, so a sole replica stays red
until its log returns. A parent whose children have stores is `FAILED`.

Tests: `OldLogTest`, and `older_log_deletes_later_store.py`. `ViewTest.startDeletesTheRowsOfACopyWhoseInstallationCrashed` required the deletion by the start. It was overlooked, and
failed after the fix. Its replacement requires that the store is kept as an orphan, and that the rows are gone after `deleteOrphan`.

Cost: the space of an interrupted deletion is freed only once a metadata leader answers. A store whose index the cluster state does not know is kept for good,
and named in a warning at each start.
