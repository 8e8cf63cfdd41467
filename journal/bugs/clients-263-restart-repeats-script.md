# clients-263: `--restart` repeated a script without the keyed row before it

A model tester of the loader's fixes found it on real processes. A stock ended at 4 instead of 7.

- **Cause:** `RestartCheck` refused only the opposite order.
- **Fix:** It also refuses an `update` or `create` without a key that follows a row with one.
- **Test:** `RestartCheckTest`, and `load/restart_repeats_increment_after_keyed_row.py`. The script failed without the fix.
- **Cost:** Such a file cannot be restarted with its keys.
