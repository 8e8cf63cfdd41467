# search-40: after the upgrade, an integer of an index with `analysis_version` 1 refuses fractions although it was mapped with `coerce: true`

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** 2.5 gets a 400, even before the feature level is raised.
- **Cause**, read in the code. Earlier releases dropped the default `coerce: true` from the stored mappings, and `NumberFieldType.refusesFraction` needs it
  there since cf0be5bf.
- **Fix.** None was tried.
- **Test.** `upgrade/upgrade_forgets_explicit_coerce.py` is expected to fail.
