# clients-120: large CSV numbers are rounded under a template

Found by a model tester of the loader, on real processes; see [its findings](../findings/final-corrections-loader.md).

- **Symptom.** Epoch seconds with one fraction become a `float`, and a term query has 25 hits instead of 1.
- **Cause.** `FieldMappings.needsFraction` sends `N.0`, which dynamic mapping makes a `float`.
- **Fix.** None was tried; the previous changes of this code caused eight regressions.
- **Test.** `load/load_rounds_csv_numbers_to_float.py` is expected to fail.
- **Outcome.** See [the redesign](../load-types.md). The load now stops and proposes `double`. Test: `NewFieldsTest.proposesATypeThatHoldsFractions`.
