# clients-264: `--trailing-delimiters` was ignored below a ratio of ten to one

A model tester of the loader's fixes found it on real processes. A file in which 32 of 40 rows ended in a comma could not be loaded. The option came with the fix of clients-178.

- **Cause:** The ratio chose the accepted number of cells before the option was read.
- **Fix:** With the option, half of the rows are enough, as its help says. Accepting every empty surplus cell was tried first, and let a rare shifted row pass in `RecordBoundariesTest`.
- **Test:** `load/trailing_delimiters_option_is_ignored.py`. The script failed without the fix.
- **Cost:** None.
