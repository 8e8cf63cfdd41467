# core-321: `--restart` on an empty index revived a deleted document

A model tester of the fix of core-301 found it on real processes. A file indexed a document without a key and deleted it with one, and its restart from a new state directory repeated only the first row.

- **Cause:** an index without documents was taken for one without keys.
- **Fix:** the check runs if the index has the record of any load.
- **Test:** `load/restart_on_empty_index_revives_document.py`, which failed without the fix.
- **Cost:** as for core-301.
