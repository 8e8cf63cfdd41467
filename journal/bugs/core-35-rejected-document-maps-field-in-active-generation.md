# core-35: a rejected document mapped its field in the active generation

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-outcomes.md).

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

## Outcome: the start of a rollover

A shard's leader now refuses `BeginRollover`, which is retried, while a write that has proposed fields is unanswered. So a write is evaluated under the same generations before and after its proposal.
If it does not fit the new mappings, it is saved, and the rollover fails and names it, like any earlier document.

Making the proposal conditional on the metadata's rollover state was rejected on paper: the rollover can begin just after the proposal is stored, and still precede the second evaluation.

An unbroken stream of new fields delays the start; `index.mapping.total_fields.limit` bounds it. A write whose leader changes after its proposal can still leave its fields behind, with or without a rollover.
The test is `RolloverFieldTypeTest.onlySavedDocumentsAddFieldsAtTheStartOfARollover`.
