# clients-62: load doubles retyped rows after new option

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** A column's type has changed, and a file without ids is loaded with a new option: its rows are doubled.
- **Cause.** `RowIdentity` requires equal options even if all values are equal.
- **Fix.** None yet.
- **Test.** `clients/load_doubles_retyped_rows_after_new_option.py` is expected to fail.
