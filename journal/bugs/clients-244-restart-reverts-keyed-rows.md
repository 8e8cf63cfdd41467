# clients-244: `--restart` let earlier rows overwrite rows with their own keys

A model tester found it on real processes. Release 0.4.0 has it too.

- **Symptom.** After `index L1 100; index L2; update L1 80 (key); delete L2 (key)`, a restart left L1 at 100 and L2 present, with exit code 0.
- **Cause.** A row's own key replaces the batch's also in a restart, so the server returns its stored outcome. The rows without keys get new ones, and are applied on top.
- **Fix.** `RestartCheck` refuses a restart before any write if a row with a key follows a row of the same id without one. The loader cannot know which keys the server still has.
- **Test.** `load/restart_skips_keyed_rows_and_reverts_them.py` failed without the fix, and runs in CI. `RestartCheckTest` has the orders that are allowed.
- **Cost.** Such a restart is also refused if the keys are new or forgotten. A restart of a file with keys and ids reads it once more, with a set of 8-byte hashes of the ids without keys.
- **Limit.** A stored outcome equals the first response, so its row counts as written. A new file that repeats applied keys behaves as the same `_bulk` would.
  `--uncertain-rows resend` also gives new keys only to the rows without one; that path was not run.

| Rejected on paper | Why |
|---|---|
| Replace every own key in a restart | A growing file of keyed increments, loaded with `--restart`, would apply each again. |
| Replace only the keys that follow a row without one | The record does not say that a load is a restart, so another machine would resume the batch in flight with other keys. |
