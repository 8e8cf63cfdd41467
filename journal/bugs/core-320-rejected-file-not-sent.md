# core-320: a file whose rows were all rejected was never sent again

A model tester of the fix of core-300 found it on real processes. Even `--restart` said that the file was loaded before. No release has it.

- **Cause:** the reuse of a record without rows also took the complete record of a load that had rejected every row.
- **Fix:** only an unfinished load that has reached no row gives its record to the next attempt.
- **Test:** `load/rejected_file_is_never_sent_again.py`, which failed without the fix.
- **Cost:** none.
