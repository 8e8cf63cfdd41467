# clients-22: load derives ids from another file

Found by a model tester of the loader and the relay, on real processes. **Open**. Release 0.2.0 does not have it.

- **Symptom.** Two files without ids once have the same content, such as only a header: later loads of one double its rows, or skip rows that the other has.
- **Cause**, read in the code. Checkpoints are keyed by content, so `CheckpointStore.findStart` gives the second file the first one's path for its derived ids.
- **Test.** `load_derives_ids_from_another_file.py` is an expected failure.
