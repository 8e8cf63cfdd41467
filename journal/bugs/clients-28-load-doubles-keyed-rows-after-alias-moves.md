# clients-28: the advised resumption after an alias move applies keyed rows twice

Found by a model tester of the loader, the relay and restores, at d76fd6aa. **Fixed**. The cause was read in the code.

- Promise: C7, B2.
- Trigger: a bulk file with its own `idempotency_key`s is loaded into an alias, which moves. The operator follows the error's advice, `--index listings-1`.
- Observed: `3000 keyed rows made 4000 events, by index [3000, 1000]`, exit code 0. docs/load.md says that one batch can reach the new index, but not that it is then applied in both.
- Cause: `Item.toWrite` (d4d1a581) sends the batch to the alias; `checkIndex` throws before `finishBatch`, so it stays in flight; the resumption sends it to the old index, which lacks those keys.
- Release: does not have it. Script: `load_doubles_keyed_rows_after_alias_moves.py`.
- Fix: The checkpoint records the alias of the batch in flight, and a resumption sends that batch's keyed rows there first, so the server finds their outcomes. They also carry `require_alias`: without it they created an index under a removed alias. Test: `LoadIdentityIT.rowsWithOwnKeysAreAppliedOnceAfterTheirAliasChanges`. Cost: one more request for each batch into an alias; that batch can still be in the new index.
