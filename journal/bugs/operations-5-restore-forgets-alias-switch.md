# operations-5: after a restore, a retry through a moved alias writes again

Found by a model tester of operations.

## Symptom

The retry got a 200 from the new write index, and overwrote a newer value.

## Cause

The backup did not have `ClusterState.writeHistories`.

## Fix

Each index's entry has the histories that concern it. `RestoreReferences` merges them into the cluster's, after the pages of all indices and
before any opens, and maps each former index by name. One that is not restored becomes a key time floor, as a deleted one does; restoring it
later adds it again.

## Test

`RestoreIT.movedAliasKeepsItsRetriesAndItsConsumers` and `datedKeyOfAFormerIndexThatIsNotRestoredIsRefused`.

## Cost

All indices of a restore open at its end, so a small one waits for a large one. It needs feature level 2.

## Rejected options and remaining cases

- Opening each index when its pages are complete would let a retry miss its outcome in a former index that is still being imported.
- **Remains:** a backup without histories does not record the switch.

Since 0.4.0, such a retry gets a 422 if its key is a UUIDv7; see [first-level-backups](../first-level-backups.md).
