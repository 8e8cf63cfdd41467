# core-31: writes with new fields got a 503 at a rollover's end

Found by a model tester of dynamic mappings, on real processes. The fix of [core-23](core-23-new-fields-on-many-shards.md) made it frequent.

## Symptom

With 32 writers that added fields, 67 writes failed in four rollovers. Nothing was lost.

## Cause

A proposal for the old generation failed once that generation had ended, and `WriteQueue` refused its writes.

## Fix

`WriteQueue` evaluates them again if the shard no longer enforces that generation.

## Test

`MappingChangeTest.failedProposalForAnEndedGenerationRefusesNoWrite` fails without the fix. `tasks/new_field_refused_at_rollover_switch.py`
is the first case.

## Cost and limits

None.
