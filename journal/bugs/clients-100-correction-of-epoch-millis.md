# clients-100: a corrected `--date-format` loaded no date that had been read as epoch milliseconds

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-95 recorded digits only if their value was a string, and epoch milliseconds are a number.
- **Fix.** The id log records every value of a date column.
- **Test.** `LoadIdentityIT.epochMillisecondsAreANewRowOnlyIfTheyAreReadAsAnotherDate` and `load_skips_correction_of_epoch_millis.py`.
- **Cost.** 9 bytes of state for each such date.
