# clients-95: a corrected `--date-format` loaded no date that has only digits

- **Found by** a model tester of the clients.
- **Cause.** The id log recorded no value for digits, although `01022024` has two readings.
- **Fix.** It records such a date, with a suffix on its hash. Digits that are a date in only one of two loads stay the same row.
- **Test.** `LoadIdentityIT.digitsAreANewRowOnlyIfTheyAreReadAsAnotherDate` and `load_skips_correction_of_compact_dates.py`.
- **Cost.** 9 bytes of state for each such date.
