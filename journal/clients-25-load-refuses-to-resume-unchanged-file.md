# clients-25: load refuses to resume unchanged file

Found by a model tester of the loader and the relay, on real processes. **Open**. Release 0.2.0 does not have it.

- **Symptom.** A load through a symbolic link is killed, and the link's next target is loaded: the first file cannot resume, and the advised `--restart` doubles events.
- **Cause**, read in the code. `CheckpointStore.findStart` looks for the latest load among all paths that the content ever had.
- **Test.** `load_refuses_to_resume_unchanged_file.py` is an expected failure.
