# core-30: a refused document mapped its fields in the pending generation

Found by a model tester of dynamic mappings, on real processes. The fix of [core-23](core-23-new-fields-on-many-shards.md) caused it.

## Symptom

During a rollover, one of two concurrent writes got a 400. Its other field became `long` in the new generation, and later `float` in the old
one. After the switch, a range query missed the saved value 2.5.

## Cause

A batch of proposals was mapped onto each generation separately, so one could accept a document that the other refused.

## Fix

`DocumentValidator.createExtender` maps each document in both generations together, and skips it if an enforced one refuses it.

## Test

`RolloverFieldTypeTest.refusedDocumentAddsNoFieldToThePendingGeneration` fails without the fix.
`tasks/rejected_document_maps_field_in_rollover.py` is the first case.

## Cost and limits

None.
