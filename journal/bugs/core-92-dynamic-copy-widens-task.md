# core-92: a rollover that enables `dynamic` widens a running `_delete_by_query`

- **Found by:** A tester, which is a model, on real processes.
- **How it showed:** A root template copied new strings to the queried field. The task deleted 180 documents that had not matched, and omitted 180 of its 300 matches.
- **Cause:** `IndexedFields` looked for `copy_to` only inside the part of the mapping that differed, but templates are on the root.
- **Fix:** If a template can copy to a queried field, every change that lets a rollover map further values counts: another parameter of an object, such as `dynamic` or `enabled`, and the removal of a field. That rollover gets the 409.
- **Test:** `IndexedFieldsTest.findsTheChangesThatLetATemplateCopyOtherValues` and `tasks/rollover_with_dynamic_copy_widens_task.py`.
- **Cost:** Such a rollover waits for the task even if no document has a value that the template would match.
