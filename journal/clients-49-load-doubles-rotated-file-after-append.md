# clients-49: load doubles rotated file after append

Found by a model tester, on real processes. **Open**; no fix was tried.

- **Symptom.** A file without ids is renamed onto a loaded path, and later grows: `load --restart` doubles its rows.
- **Cause.** [The findings](findings/later-fixes-loader.md) have one that was read in the code.
- **Test.** `clients/load_doubles_rotated_file_after_append.py` is an expected failure.
