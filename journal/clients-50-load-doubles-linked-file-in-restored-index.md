# clients-50: load doubles linked file in restored index

Found by a model tester, on real processes. **Open**; no fix was tried.

- **Symptom.** A file without ids was renamed, or is behind a moved link, and its index is restored: a further load doubles its rows.
- **Cause.** [The findings](findings/later-fixes-loader.md) have one that was read in the code.
- **Test.** `clients/load_doubles_linked_file_in_restored_index.py` is an expected failure.
