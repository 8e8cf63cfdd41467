# operations-7: an alias of two indices is restored wrongly

Found by a model tester of operations.

## Symptom

`restore` failed with a 409 and left the alias on the former index; or a consumer lost its alias, which then moved without a 409.

## Cause

Indices were restored one at a time, and a consumer was bound only to an alias that had one index at that moment.

## Fix

All indices are created with their aliases before any consumer. `RestoreReferences` then sets each consumer's alias.

## Test

`RestoreIT.movedAliasKeepsItsRetriesAndItsConsumers`.

## Cost

The binding to an alias of several indices needs feature level 2.
