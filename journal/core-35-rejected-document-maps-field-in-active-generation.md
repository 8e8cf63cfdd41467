# core-35: a rejected document mapped its field in the active generation

Found by a model tester, on real processes; see [its findings](findings/last-fixes-outcomes.md).

- **Symptom.** A rollover's new mappings rejected a document, and the rollover was aborted: its other new fields kept the types that it set.
- **Cause.** The shard had checked the document against an older pending definition. `MetadataMappingRegistry` used that proposal as its
  base, so it stored the fields although the extender skipped the document.
- **Fix.** During a rollover the base is the stored active definition. If no document extends it, nothing is stored, and the shard gets the
  pending definition, under which it rejects the document.
- **Rejected on paper.** A new version without the fields: `ShardReconciler` logs the active definition first, so the shard could propose
  indefinitely. The stored base for the pending generation too: the extender of `RolloverValidator` is the identity, so it would never progress.
- **Wrong guess.** The first test sent both writes at once. The second arrived first, and neither was rejected.
- **Test.** `RolloverFieldTypeTest.documentThatOnlyThePendingGenerationRefusesAddsNoFieldToTheActiveOne` fails without the fix.
  In `writes/rejected_document_maps_field_in_active_generation.py`, 26 of 28 rejected documents mapped their field before it, and 0 of 20 after.
- **Cost.** Such a rejection takes a read of the metadata instead of a change.
- **Limit.** By the code, a shard that begins the rollover between a document's proposal and its second evaluation can still reject it after
  its fields are stored.
