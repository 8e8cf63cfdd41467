# clients-177: `load` omits a rejected partial update from the file of rejected rows if a later row updates another field of that document

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The load says that the correction would overwrite a later line, which is false.
- **Cause**, read in the code. `SupersededRows` compares ids, and ignores actions and fields.
- **Fix.** None was tried.
- **Test.** `load/rejected_row_file_omits_partial_update.py` is expected to fail.
