# clients-82: load truncates copy to target

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** A template has `copy_to`, and a CSV's first value is `20.00`: the target becomes a `long`, which truncates later values.
- **Cause.** Probably that of clients-59: the cell is sent as an integer.
- **Fix.** None yet.
- **Test.** `clients/load_truncates_copy_to_target.py` is expected to fail.
