# clients-175: `load` refuses some valid files with quoted line breaks, two-digit years or decimal commas

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** Six files that 0.4.0 loaded correctly are refused. No option helps for three of them.
- **Cause**, read in the code. The new checks in `CsvReader.mayEncloseRows`, `DateStyle`, `CsvColumns` and `SpellingTally` take them for ambiguous.
- **Fix.** None. Each of the six has a second reading with other rows or values, and loading it without an option would reopen the bug that its check fixed:
  `999.99` among values like `"1,100"` is connectors-20 in a file with three decimals, and a quoted line break before a delimiter is also two rows with literal quotes.
  The three files that no option helps need one that declares the quoting, and one that declares the century.
- **Test.** `load/load_refuses_files_that_loaded_before.py` is expected to fail.

## Narrowed

`--strict-quotes` declares the quoting and `--base-year` the century, and the refusals name them, so each of the six files can be loaded unchanged. The first is not among a load's stored options, because it changes no reading.
The tests are `RecordBoundariesTest.strictQuotesMakeWholeRowsOneValue` and `ExactValuesTest.aBaseYearSelectsTheCentury`. The script passes no such option, and still fails.
