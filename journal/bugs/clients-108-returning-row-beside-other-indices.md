# clients-108: after a restore and loads into three other indices, `load` doubles a returning row

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-81 reads at most `CheckpointStore.MAX_OTHER_LOG_COUNT` id logs, and the restored index's original is no longer among them.
- **Status.** Open. No fix was attempted.
- **Rejected on paper.** Without that limit, the time and heap of a restart would grow with each earlier index, as in clients-96.
- **Test.** `load_doubles_returning_row_beside_other_indices.py`, an expected failure.

**Outcome:** ended by [ids from content](../load-content-ids.md). There are no id logs. The changed file is refused, and `--append` finds the returning row in the restored index itself.
