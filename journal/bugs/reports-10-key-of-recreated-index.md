# reports-10: a key reported the changes of a deleted index for its successor

A model tester found it: a retry reported 3 updates, and the recreated index had none.

- **Cause.** A retry got its task unless the index was a restore.
- **Fix.** A retry gets a 422 if an index of its task is gone and its expression names a new one.
- **Test.** `ByQueryBoundsTest.keyIsRefusedForARecreatedIndex` and `by_query_key_outlasts_recreated_index.py`.
- **Cost.** Such a request needs a new key.
