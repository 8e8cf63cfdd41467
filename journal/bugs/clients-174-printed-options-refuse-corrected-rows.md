# clients-174: `load` refuses corrected rows with the options that it printed, if only other rows proved the decimal comma

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The load exits with 1, and proposes an option that reads 45.000 as 45.
- **Cause**, read in the code. `CsvColumns.checkFileStyle` judges the subset, and `listInferredOptions` prints nothing if `fileStyle` is set.
- **Fix.** With `--decimal-separator comma`, `listInferredOptions` names each column with an ambiguous thousands point, if there are several.
- **Test.** `ExactValuesTest.theOptionsForASubsetNameEachColumnWithThousandsPoints` failed without the fix. The reproduction is `load/printed_options_refuse_corrected_rows.py`.
