# clients-265: after a restore, `--restart` omitted the check of rows with keys

A model tester of the loader's fixes found it on real processes. The file of clients-244 was loaded by 0.4.0, and its restart in the restored index reverted a price.

- **Cause:** Only the former index's checkpoint knew the file, so the load counted as new.
- **Fix:** `--restart` runs the check in every restored index. By the code, it is still omitted for an unrecorded load whose checkpoint is in another state directory.
- **Test:** `load/restart_after_restore_reverts_rows_with_keys.py`. The script failed without the fix.
- **Cost:** It also refuses a new file of that form there, if `--restart` is passed.
