# core-30: rejected document maps field in rollover

Found by a model tester, on real processes; see [its findings](findings/last-fixes-aliases.md).

- **Symptom.** A document gets a 400 during a rollover, beside other writes of new fields: it still sets their types in the new generation. New since 0.2.0.
- **Cause.** The fix of core-23 validates a batch separately in each generation.
- **Fix.** None yet.
- **Test.** `writes/rejected_document_maps_field_in_rollover.py` is expected to fail.
