# clients-48: loads after a checkpoint of 0.2.0 were taken for loads of 0.2.0

Found by a model tester (connectors).

## Symptom

An unchanged file was refused, and a changed one was skipped with exit code 0.

## Cause

The fix of clients-44 orders the checkpoints of 0.2.0 by negative sequences, and the next load continued from the last of those.

## Fix

A new load has a sequence of at least 1.

## Test

`load/load_gives_new_checkpoints_negative_sequences.py`, which needs 0.2.0. `LoadIdentityIT.aLoadAfterALegacyOneStaysTheLatestIfTheFileTimesChange` does not.

## Cost and limits

None.
