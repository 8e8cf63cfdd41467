# clients-7: the Java client reported a saved write as `Rejected`

- **Found by** a model tester of the area `clients`. A response was lost, and the resend got the 400 of [history-3](history-3-retry-without-write-index.md).
- **Cause.** `PendingWrite.recordItem` took every 400 for the key's stored outcome.
- **Fix.** After an attempt that may have committed, only error types that a shard reports after its key lookup give `Rejected`. That also
  covers a coordinator of 0.2.0.
- **Test.** The row `disconnect, item 400 illegal_argument_exception` of `WriteRetryTest` fails without the fix.
  `clients/java_reports_saved_write_as_rejected.py` passes.
- **Cost.** A stored 400 of another type, such as `illegal_argument_exception`, gives `Unknown` after a lost response. `load` then stops, and must be resumed.
- **Limit, read in the code.** The client remembers attempts for one call. If a `Write` is sent again after `Unknown`, a 403 for its item was `Rejected`, until [clients-57](clients-57-rejected-during-restore.md).
- No attempt failed.
