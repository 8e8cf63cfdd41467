# core-35: rejected document maps field in active generation

Found by a model tester, on real processes; see [its findings](findings/last-fixes-outcomes.md).

- **Symptom.** A rollover's new mappings reject a document, and the rollover is aborted: its other new fields keep the types that it set.
- **Cause.** By the code, the first proposal of a batch is stored although the other generation refuses its document.
- **Fix.** None yet.
- **Test.** `writes/rejected_document_maps_field_in_active_generation.py` is expected to fail.
