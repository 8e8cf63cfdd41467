# clients-184: after `--uncertain-rows skip`, another machine loaded the file again

Found by a model tester, on real processes.

- **Symptom.** A file of one batch was finished with `skip`. Another state directory sent it again: 200 events instead of 101, and a reverted edit.
- **Cause.** The record's `rejected_rows` includes skipped rows, and a file all of whose rows were rejected counts as new.
- **Fix.** With any skipped row, that count stays below the number of rows. Leaving skipped rows out would give another machine exit code 0 although rows may be missing.
  A second count would need a new form of the record, and so would not work below feature level 4.
- **Test.** `CheckpointTest`, and `load/skipped_batch_makes_loaded_file_new.py`.
- **Cost and limits.** If no row is known to be saved, another machine's summary shows one row as unchanged; for a file of one row, its exit code is 0.
