# clients-40: a row of 0.2.0 that gained `NA` was skipped

- **Found by** a model tester of the [loader's new ids](../load-identity.md), which caused it. 100 corrected rows counted as unchanged.
- **Cause.** The lookup also tried the document without the markers of mapped columns.
- **Fix.** A restart no longer makes that guess.
- **Test.** `LoadIdentityIT.aLegacyRowThatGainsNaIsANewRow`.
- **Cost.** It stops if a column of markers was mapped since. Without a checkpoint, the guess remains.
- **Checked later.** After the revision of the ids, the test passed without this fix, because an exact match has precedence. It now also has a case in which the old row is gone.
  Without a checkpoint, the load now stops instead of guessing.
- **Planted again.** The Java test fails with the fix disabled.
