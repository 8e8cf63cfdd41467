# core-307: `--trailing-delimiters` now accepts rows with a second surplus cell, and shifts their values

A model tester found it on real processes.

- Severity: wrong values with exit code 0, without a fault. It needs an unquoted delimiter and an empty last column in half of the rows. New with 119bbf48; it widens clients-178 from nearly all rows to half.
- Promise: C8.
- Trigger: all ten rows end in one surplus comma, and five also have `lamp, red` unquoted. `load` stops, names line 2 with its 5 values, and advises the option, which is right for that line. With it, the rows of 6 values are loaded too: `price` is "red", and `note` is 20.
- Cause: cli/src/main/java/io/cedarline/cli/input/CsvSource.java:139 lowers the ratio to 1 for every number of surplus cells.
- Remedy: with the option, use the ratio 1 only for the smallest number of cells beyond the header's names.
- d1ffc035: does not have it.
- Script: `load/trailing_delimiters_accept_second_surplus_cell.py`
- `VIOLATION: exit code 0; A9 is {'title': 'lamp', 'price': 'red', 'note': 20}, expected no document`
- Fix: the option lowers the ratio only for the smallest number of surplus cells. Cost: none. The script failed without the fix.
