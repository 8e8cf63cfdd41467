# clients-80: load doubles link target without state

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** `load` has lost its state directory, and a file without ids has moved, changed its columns, or is a link's second target: its rows are doubled. The last is new since 0.2.0.
- **Cause.** Not traced.
- **Fix.** None yet.
- **Test.** `clients/load_doubles_link_target_without_state.py` is expected to fail.
