# operations-63 and operations-65: a restore loses the outcomes of a former write index

Found by a model tester of backups.

## Symptom

A retry with a UUIDv7 key was applied again through a restored alias. In operations-63, a restore was interrupted, and the write index was then restored alone. In operations-65, without any fault,
the former write index was a copy of the current one from `restore --as`.

## Cause

The restored history took any unfinished index of the former name for one that has all its outcomes, and its later deletion set no floor. In the second case, the current index seemed to supersede the copy,
because both have one original and the restore had created it later. The planner applied that rule after every command, so it dropped what the backup had just listed.

## Fix

While a former write index is unfinished, coordinators apply the floor that its deletion would set. That deletion, or a new restore in its place, stores the floor if the alias is open.
A 503 was rejected on paper, because it would stop every keyed write to the index that the operator restored sooner.

An index is superseded only when the name moves, and never by another index of the same backup. From level 4, a backup also holds each former index's key time bound, so that these floors are exact.

## Cost

If the write index opens first, a lost write from before the switch gets 422 until the former index is open too.

Tests: `RestoreTest.unfinishedFormerIndexCountsAsDeleted` and `restoredFormerIndexOfTheSameOriginalStaysListed`; `unfinished_former_index_doubles_retry.py`, `restore_forgets_former_index_of_same_origin.py`.
