# suspects-10 and suspects-11: the start of any restore erases the key time floor of its name

Found by a model tester, from history-12 of the review of limits.

## Symptom

After the deletion of an index, a retry was applied again if an unrelated index was restored under its name (suspects-10). After an abandoned restore, so was one whose key was dated up to a minute ahead (suspects-11).

## Cause

The restore of a deleted index must end its floor, so that the writes that the backup lacks can be retried. The state did not say which index the floor came from, so the start of every restore erased it.

## Options

| Option, on paper | Result |
|---|---|
| Never end the floor | Lost writes get 422, against the manual. |
| Compare the backup's index name | Two indices of one name are unrelated, and the backup's own floor is merged in before the restore finishes. |
| Record the deleted index, and the floor without its keys | Chosen. |

## Fix

From level 4, a deletion records its index's original UUID and the name's earlier floor (`WriteHistory.Deletion`). The floor returns to that value only when a restore of the same original is open.
An abandoned restore changes nothing, and the keys of an earlier index of the name stay refused.

## Cost and limit

About 90 bytes of cluster state for each deleted name. Below level 4, the rule of 0.4.0 remains, which a leader of that release would apply anyway. If an index was deleted below level 4 and is restored after the raise,
or if another index had its name in between, its lost writes need new keys.

Tests: `RestoreTest`, `unrelated_restore_ends_refusal_of_earlier_keys.py`, `abandoned_restore_ends_allowance_for_fast_clocks.py`.
