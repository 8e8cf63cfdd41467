# clients-26: load skips corrected rows

Found by a model tester of the loader and the relay, on real processes. **Open**. The fix of [clients-2](clients-2-load-types-change.md) caused it.

- **Symptom.** A corrected export differs only in a spelling that the first load's column type ignores, such as leading zeros under a template: `--restart` skips those rows.
- **Cause**, read in the code. A restart derives ids with the column types of the path's first load.
- **Test.** `load_skips_corrected_rows.py` is an expected failure.
