# clients-26: load skips corrected rows

- **Found by** a model tester of the connectors, on real processes. Release 0.2.0 does not have it.
- **Symptom.** Under a `keyword` template, `--restart` counted `02134` as unchanged after `2134`. A column that first had only `NA` later refused `1.200` as ambiguous.
- **Cause.** Ids were derived with the first load's numeric type.
- **Fix.** A code with leading zeros keeps them in the identity if the document does. A column of null markers has no numeric id type.
- **Test.** `LoadIT.aRestartLoadsValuesThatTheFirstColumnTypesCannotRepresent` and `load_skips_corrected_rows.py`.
- **Cost.** None.
- **Second fix.** `1.10` after `1.1` still counted as unchanged, and the fix caused clients-29 and 33. [the design](../load-identity.md) replaces it. A first load under such a template also sent `1.10` as the number 1.1, and now sends the text. Test: `LoadIdentityIT.anotherSpellingIsANewRowOnlyIfItsDocumentDiffers`.
- **Rejected on paper.** Text as the id type of every column under a template would double numeric rows once the checkpoint is lost.
