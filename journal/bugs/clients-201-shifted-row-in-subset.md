# clients-201: a file of new or rejected rows loaded a shifted row

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Cause.** Alone in a file, such a row looks like one of a format with a last delimiter.
- **Fix.** Its empty surplus cell is written as `(surplus cell)`. A shifted row is still accepted if only the header ends in a delimiter.
- **Test.** `RecordBoundariesTest.aShiftedRowIsNotLoadedFromAFileOfItsOwn`, and `load/file_of_new_rows_loads_shifted_row.py`.

## A delimiter at the end of only the header

The header's unnamed last cell counted as a column. Now only named ones do, and rows may be as long as the header if they are no fewer than the shorter rows.
`RecordBoundariesTest.aDelimiterAtTheEndOfOnlyTheHeaderAllowsNoShiftedRow` failed without that; the script is `load/load_shifts_row_under_header_with_last_delimiter.py`.
The cost: if a minority of the rows shares the header's last delimiter, those are rejected. They have the same text as shifted ones.
