# clients-81: load doubles returning row after restore

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** After a restore, a row without an id is absent from one load, and returns with reordered columns: it is doubled.
- **Cause.** By the code, a load with `--restart` does not consult the id logs of the original index.
- **Fix.** None yet.
- **Test.** `clients/load_doubles_returning_row_after_restore.py` is expected to fail.
