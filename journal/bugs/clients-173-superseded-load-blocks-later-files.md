# clients-173: a killed load with ids whose file was replaced blocks later files without ids, until its record is deleted

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A later load is told to finish a load whose content no longer exists.
- **Cause**, read in the code. `OwnIdPlanner` leaves the superseded record unfinished, and `DerivedIdPlanner.beginLoad` counts it.
- **Fix.** None was tried.
- **Test.** `load/superseded_load_blocks_later_files.py` is expected to fail.
