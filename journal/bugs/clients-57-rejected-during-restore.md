# clients-57: the Java client reported a saved write as `Rejected` during a restore

- **Found by** a model tester of the clients. The new `Write` that the manual prescribes for that result doubled the document.
- **Cause.** Every final error of an item gave `Rejected` unless the same call had an uncertain attempt, also errors that concern the index.
- **Fix.** Only an outcome of the key, or a 400, 413 or 422, is `Rejected`. A restoring or missing index and a 403 are `NotApplied`.
- **Test.** Three rows of `WriteRetryTest`, of which that for a 403 had expected `Rejected`, and `java_reports_saved_write_as_rejected_during_restore.py`.
- **Cost.** A program that repeats every `NotApplied` now also waits for a missing index or permission.
- **Limit, read in the code.** A 400 that precedes the lookup of the key is still `Rejected` in a later call.

## Outcome in 0.4.0

The error's type cannot decide the last case: `illegal_argument_exception` is both an invalid item and an alias without a write index. A flag in `Write` would
miss an equal `Write` from another process. The node knows, so it adds `key_unchecked` to such a 400, and the client reports `NotApplied`.
`WriteRetryTest` and `IdempotencyIT.aRefusedNameIsMarkedButAnInvalidItemIsNot` test the two halves.
