# operations-11: a backup records half of an alias switch

Found by a model tester of operations.

## Symptom

The restored alias named both indices.

## Cause

Each index's aliases were read when that index was finished.

## Fix

One `GET /{index}/_alias` at the start lists the indices with their aliases.

## Test

`RestoreIT.aliasSwitchDuringABackupIsNotRecordedInPart`.

## Cost

None.

## Rejected options and remaining cases

The first plan was one read at the end. The alias could then name an index that was copied before it was filled, and writes that were
acknowledged before the backup would be missing through the alias.
