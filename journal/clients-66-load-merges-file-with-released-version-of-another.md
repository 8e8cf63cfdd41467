# clients-66: load merges file with released version of another

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** A file is edited to equal an earlier version of another that 0.2.0 loaded: `load` skips its new rows.
- **Cause.** `LoadHistory.isMoved` needs no inode for a checkpoint of 0.2.0.
- **Fix.** None yet.
- **Test.** `clients/load_merges_file_with_released_version_of_another.py` is expected to fail.
