# clients-63: load doubles retyped rows after respelling

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** A column's type or position has changed, and a row without an id is respelled: `load` doubles it.
- **Cause.** `IdLog` does not record the new derived id of a known row.
- **Fix.** None yet.
- **Test.** `clients/load_doubles_retyped_rows_after_respelling.py` is expected to fail.
