# clients-178: a row with an unquoted delimiter was loaded shifted

Found by a model tester, on real processes.

- **Symptom.** `B,1,200,` under the header `sku,price,discount` became the price 1 and the discount 200, with exit code 0.
- **Cause.** `CsvSource.fitsHeader` ignored surplus empty cells, for files whose rows all end in a delimiter.
- **Fix.** A row that is longer than those of the file's format is rejected. clients-200 and clients-201 describe how that format is found.
- **Test.** `RecordBoundariesTest.aRowWithMoreCellsThanTheOthersIsRejectedAndDecidesNoType`, and `load/load_shifts_row_with_empty_last_column.py`.
- **Cost and limits.** A row with a stray last delimiter is now rejected; it has the same text as a shifted one. If most rows have one, the load stops until the header has one too.
  A file in which nearly every row is shifted cannot be told from one whose rows end in a delimiter.
