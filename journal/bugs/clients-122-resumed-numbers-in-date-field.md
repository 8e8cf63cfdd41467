# clients-122: a resumed load sends numbers to a new date field

Found by a model tester of the loader, on real processes; see [its findings](../findings/final-corrections-loader.md).

- **Symptom.** `20240115` is mapped as a date during an interruption, and the remaining rows are in 1970.
- **Cause.** That of clients-90: the checkpoint fixes the column types.
- **Fix.** The attempt for clients-90 was undone.
- **Test.** `load/load_resume_sends_numbers_to_new_date_field.py` is expected to fail.
- **Outcome.** See [the redesign](../load-types.md). The resumed load now stops. Test: `NewFieldsTest.onlyAnotherTypeChangesTheColumnTypes`.
