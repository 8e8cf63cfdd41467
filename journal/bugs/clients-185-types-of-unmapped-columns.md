# clients-185: under `dynamic: false`, a corrected row got other types than its file

Found by a model tester, on real processes.

- **Symptom.** The text `1.10` and `10115` became numbers when the file of rejected rows was loaded with the printed options.
- **Cause.** The inferred type of such a column was neither mapped nor printed, so the subset inferred it again.
- **Fix.** The printed options have `--column-type` for each such column. `--mappings` would index the column and need the role `admin`. Sending every such cell as text would change the documents of existing loads.
- **Test.** `ExactValuesTest.theOptionsForASubsetNameTheTypeOfEachColumnThatStaysUnmapped`, and `load/corrected_row_changes_unmapped_text.py`.
- **Cost and limits.** One more option. The stored description of the options has it only if it is given, so earlier loads resume.
