# core-60: an abandoned creation undoes a later deletion

Found by a model tester of the core, on real processes.

- **Symptom.** A node pauses 8 ms after the creation of an index and a consumer reaches it. Both are created and deleted on another node, and exist again after the pause.
- **Cause.** Both began their submission in an asynchronous step, which `RequestAge` from [metadata-1](metadata-1-delayed-setting.md) does not
  reach: the index after its parsing on a worker thread, and the consumer after the check for a restore, which renews the metadata lease after
  a pause. The submission then carried a state version that included the deletion. The hashing of a new password had the same form.
- **Fix.** The parsing and the hashing are now the preparation of `submitPrepared`, and the consumer's step is bound to its request. Each internal
  retry carries the age of the previous attempt, which is checked after the new version is read; before, a pause between the two went unnoticed.
- **Rejected on paper.** A required parameter with the arrival time would let the compiler find the next such step, but controllers without a
  client make a third of all submissions, and would pass a dummy value.
- **Test.** `DelayedCommandTest.creationThatWasPausedBeforeItsParsingChangesNothing` and `metadata/pause_applies_abandoned_changes.py`.
