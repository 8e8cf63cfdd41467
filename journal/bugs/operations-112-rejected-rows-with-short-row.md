# operations-112: `load` refused its own corrected file of rejected rows

Found by a model tester, as a regression of the fix of clients-200.

- **Cause.** Surplus delimiters count as a file's format if ten rows have them for each shorter row. Among the rejected rows, a short row was no longer that rare, so the regular rows counted as shifted.
- **Fix.** A subset is written without the format's surplus delimiters, so it needs no proof of them. The marker `(surplus cell)` replaces the last cell instead of following it, which made invalid CSV after a quoted one.
- **Test.** `RecordBoundariesTest.aSubsetOmitsTheSurplusDelimitersOfItsFormat` failed without the fix. The script is `load/rejected_row_file_is_refused_for_short_row.py`.
- **Cost.** None.
