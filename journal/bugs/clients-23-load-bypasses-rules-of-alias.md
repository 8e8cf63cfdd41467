# clients-23: load bypasses rules of alias

- **Found by** a model tester of the connectors, on real processes. Release 0.2.0 does not have it.
- **Symptom.** `load` ignored `is_write_index: false`, and applied keyed writes again after the alias had moved.
- **Cause.** The fix of clients-8 sent every write to the resolved index.
- **Fix.** An alias without a write index is refused before any row is sent. A row with its own `idempotency_key` goes to the alias.
- **Test.** `LoadIT.followsTheKeyLookupAndWriteIndexOfAnAlias` and `load_bypasses_rules_of_alias.py`.
- **Cost.** If the alias moves during a load, one batch of rows with their own keys reaches the new index before the load stops.
