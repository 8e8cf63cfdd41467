# J40: an alias switch under 0.1.0 protects no retry

Known from the design ([retries-across-aliases.md](../retries-across-aliases.md)). **Fixed in 0.5.0.** The first argument, that the stored state allows no fix, was made on paper.

Release 0.1.0 keeps no history of aliases in the cluster state, and no requested name with an outcome. These histories leave the same state:

| Under 0.1.0 | Key K for id L through the alias, after the upgrade |
|---|---|
| The alias names A. K writes L through it. The alias moves to B. | A retry, which must not be applied. |
| The alias names B. K writes L to A by its own name. | The second half of a dual write, which must be applied. |

Looking the key up in every other index would fix the first and lose an acknowledged write in the second. The metadata log tells them apart
only until it is compacted. The case ends one retention after the switch. `upgrade_forgets_alias_switch.py` is an expected failure.

## Outcome in 0.4.0

A UUIDv7 key from before the upgrade gets a 422 through an alias, unless a lookup finds its outcome. The migration must be equal on all nodes, so it
cannot read a clock: it sets the highest floor, and the metadata leader then logs the time (`DateUpgrade`), [in a form that 0.3.0 reads](../retiring-level-1.md#review-of-the-new-formats). A floor for every name was rejected, because it
would also refuse the edits that clients of plain indices queued during the stop. The floor does not distinguish 0.2.0 from 0.1.0.

An undated key remains exposed until the retention after the switch ends; refusing all of them failed in [J3](J3-undated-key-after-deletion.md).
`DerivedIdTest` and `upgrade_doubles_dated_key.py` test the refusal.

### The floor in backups

The first version lost the floor in a backup, which held only the histories of an index's own names. Under load, replays through the moved alias
got 27 refusals after the upgrade and none after a restore. Alone, the same retry got 422 and then 201.

| Option | Result |
|---|---|
| Fold the floor into each alias's history. | Misses an item with its own key and no id that names the index itself, and never ends. |
| A new field in the manifest. | Needs level 3, but the upgrade ends at level 2, which is when an operator takes a backup. |
| Add the history `_upgrade` while the index has legacy ids. | Chosen. A restore already merges histories by their higher floor, also in 0.3.0. |

On real processes, both kinds of retry now get 422 after a restore by this release, and after one by 0.3.0 with a later upgrade. `BackupJsonTest` covers it.
A cluster whose level 0.3.0 raised has no floor, because that release stored no time of the raise: both retries write again there, within the retention.

## Outcome in 0.5.0

The argument above predates the 422 for ambiguous keys: the two histories need no different answers if both are refused. A write through an alias whose key no floor covers is now looked up in the other indices
that may hold outcomes of level 1, and gets a 422 if one has the same request without another name. That also covers a cluster whose level 0.3.0 raised, and the indices of a restored backup of level 1 (K7).

It costs one read for each such index, and a 503 while one is unavailable, for twice the retention after the upgrade or the restore. Writes with a UUIDv7 key under a floor, and writes to an index's own name, pay nothing.
A former write index that was deleted, or left out of the restore, cannot be asked. Test: `DerivedIdTest.undatedKeyIsRefusedIfAnUnlistedIndexOfLevelOneHasItsOutcome`.
`upgrade/retry_of_level_1_writes_again_after_deletion.py` shows the deleted index, and is expected to fail.
