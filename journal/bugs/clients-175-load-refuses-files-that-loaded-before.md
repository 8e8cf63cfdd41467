# clients-175: `load` refuses some valid files with quoted line breaks, two-digit years or decimal commas

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** Six files that 0.4.0 loaded correctly are refused. No option helps for three of them.
- **Cause**, read in the code. The new checks in `CsvReader.mayEncloseRows`, `DateStyle`, `CsvColumns` and `SpellingTally` take them for ambiguous.
- **Fix.** None was tried.
- **Test.** `load/load_refuses_files_that_loaded_before.py` is expected to fail.
