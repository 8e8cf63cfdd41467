# operations-37: a rollover that waited for disk space said `building`

Found by a model tester of the operator's tools, on real processes.

## Symptom

A voter's disk filled during a build, which was discarded. The task kept its phase and percentage.

## Cause

`TaskController` records no progress with a lower fraction, because reports are missing after an election. That also hid the new phase.

## Fix

`RolloverRunner` gives a new phase at least the stored fraction.

## Test

`RolloverProgressTest` fails without the fix; it stores the earlier progress directly.
`disks/rollover_hides_disk_wait.py` is the first case.

## Cost and limits

The percentage stands still until the second build has passed the first.
