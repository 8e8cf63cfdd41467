# operations-16: repeating a restore leaves a task that never ends

Found by a model tester of operations.

## Symptom

A repair of the replaced index stayed incomplete.

## Cause

`BeginRestore` removed the index without failing its tasks.

## Fix

It shares `DeleteIndices.removeIndex`.

## Test

`RestoreTest.replacingARestoreEndsItsTasks`.

## Cost

None.
