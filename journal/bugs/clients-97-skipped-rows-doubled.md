# clients-97: after `--uncertain-rows skip`, the next run wrote the skipped rows again

- **Found by** a model tester of the clients. Release 0.2.0 has it too.
- **Cause.** A checkpoint with only skipped rows counted as a load that had written nothing, and was ignored.
- **Fix.** `Checkpoint.mayHaveWritten` counts skipped rows.
- **Test.** `CheckpointTest` and `load_doubles_skipped_rows_at_next_run.py`.
- **Cost.** None.
