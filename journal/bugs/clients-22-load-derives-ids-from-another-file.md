# clients-22: load derives ids from another file

- **Found by** a model tester of the connectors, on real processes. Release 0.2.0 does not have it.
- **Symptom.** Once two files without ids had had the same content, later loads of one doubled its rows, and skipped rows that the other had.
- **Cause.** Checkpoints are keyed by content, so `CheckpointStore.findStart` gave the second file the first one's path for its derived ids.
- **Fix.** A path with loads of its own, or a file without rows, does not inherit from another file's checkpoint. Its restart gets a separate checkpoint file.
- **Test.** `LoadIT.filesKeepTheirDerivedIdsAfterHavingTheSameContent` and `load_derives_ids_from_another_file.py`.
- **Cost.** One more checkpoint file in that case.
- **Not changed.** Known rows at a path that was never loaded count as a moved file, so a copy keeps the original's ids in later loads.
