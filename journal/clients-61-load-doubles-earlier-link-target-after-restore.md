# clients-61: load doubles earlier link target after restore

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** After a restore, a link points to a new file and then to an earlier one: `load` doubles that file's rows.
- **Cause.** `IdPathLookup` ignores the restored ids once the link has begun a new id path.
- **Fix.** None yet.
- **Test.** `clients/load_doubles_earlier_link_target_after_restore.py` is expected to fail.
