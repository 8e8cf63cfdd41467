# clients-260: a late record made a loaded file start again

A model tester of the loader's fixes found it on real processes. The request for a record timed out, and the advised `--allow-unrecorded` loaded the file. The record was then stored, at row 0, and another state directory wrote every row again. The fix of clients-206 caused it.

- **Cause:** The second run took a new load id, so no run could complete the late record.
- **Fix:** It keeps the record of the attempt that wrote no row. The advised repetition then completes it. Until then, the limit of that option applies.
- **Test:** `load/late_record_repeats_unrecorded_load.py`. The script failed without the fix.
- **Cost:** None.
