# clients-201: a file of new or rejected rows loaded a shifted row

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Cause.** Alone in a file, such a row looks like one of a format with a last delimiter.
- **Fix.** Its empty surplus cell is written as `(surplus cell)`. A shifted row is still accepted if only the header ends in a delimiter.
- **Test.** `RecordBoundariesTest.aShiftedRowIsNotLoadedFromAFileOfItsOwn`, and `load/file_of_new_rows_loads_shifted_row.py`.
