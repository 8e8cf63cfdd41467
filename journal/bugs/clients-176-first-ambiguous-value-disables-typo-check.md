# clients-176: `load` misses a mistyped decimal comma, and stores 1.101 as 1101, if the first ambiguous value has a comma too

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** `2,500` and `12,5` precede 39 values like `1.101`, which are stored as 1101. With `2,500` last, the load stops.
- **Cause**, read in the code. `ColumnProfile.hasAmbiguousGrouping` examines only the first ambiguous value.
- **Fix.** `ColumnProfile` records the first ambiguous value for each group separator, and the error names that value. Files that loaded only because of their row order now need an option.
- **Test.** `ExactValuesTest.aRareDecimalCommaIsRefusedInAnyRowOrder` failed without the fix. The reproduction is `load/first_ambiguous_value_disables_typo_check.py`.
