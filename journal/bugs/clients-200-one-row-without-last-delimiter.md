# clients-200: one row without the last delimiter made `load` refuse its file

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Cause.** The first fix of clients-178 took the shortest row for the file's format.
- **Fix.** Surplus delimiters are the format if ten rows have them for each shorter row. A plain majority would load a file in which most prices have an unquoted comma.
  Below that ratio, the load still stops until the header has the delimiter too. A file with shifted rows is scanned twice.
- **Test.** `RecordBoundariesTest.aFewRowsMayLackTheLastDelimiterOfTheOthers`, and `load/load_refuses_file_with_trailing_delimiters.py`.
