# retries-6: retry creates index under removed alias

Found by a model tester of retries, backups and paging, on real processes. **Fixed**. Release 0.2.0 has it too.

- **Symptom.** A keyed retry arrives between an alias's removal and its addition: it creates an empty index of that name, and the addition gets a 400.
- **Cause**, read in the code. `WriteTargetResolver.findIndex` creates the index before the lookup.
- **Fix.** If an unused name has former write indices, keyed writes await their fence and look their keys up first. Only a write without an outcome creates the index.
- **The same mistake.** After the former index's deletion, a UUIDv7 retry created the index and wrote again. It now gets the 422 that it gets once the alias is back.
  The history of an unused name records whether it was an alias, from feature level 2. Refusing for a deleted index's own name was rejected: a client with a slow clock could not re-create it.
- **Tests.** `onlyANewWriteCreatesAnIndexUnderARemovedAlias` and `keyThatPredatesADeletionCreatesTheIndexButNotItsAlias` in `AliasSwitchTest`. `retry_creates_index_under_removed_alias.py` passes.
- **Cost.** A keyed write that does create such an index is looked up twice. A new write between the two requests still takes the name; `require_alias` prevents that.
