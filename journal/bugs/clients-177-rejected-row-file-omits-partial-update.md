# clients-177: `load` omits a rejected partial update from the file of rejected rows if a later row updates another field of that document

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The load says that the correction would overwrite a later line, which is false.
- **Cause**, read in the code. `SupersededRows` compares ids, and ignores actions and fields.
- **Fix.** Two updates that only merge a `doc` conflict only if they share a top-level field. Any other row conflicts with every row of its id, as before.
- **Limit.** Updates of different children of one object still count as a conflict, and the output names the omitted line.
- **Test.** `SupersededRowsTest`, and `load/rejected_row_file_omits_partial_update.py`.
