# retries-12: a stale node dropped a dual write

Found by a model tester of the fixes for aliases, on real processes; see [its findings](../findings/final-fixes-aliases.md).

- **Symptom.** A node missed a switch. Its write through the alias got the 200 of a later direct write, and a retry elsewhere overwrote a later edit.
- **Cause.** A shard replayed a stored outcome before it checked its fence.
- **Fix.** It checks the fence first if the outcome follows a switch that the request does not know. No attempt of that request can have stored such an outcome, so the refusal is still definite.
- **Test.** `AliasSwitchTest.staleWriteDoesNotTakeAnOutcomeFromAfterTheSwitch` fails without the fix. `retries/stale_node_drops_dual_write.py` is the first case.
- **Cost.** Such a retry gets a 503 on a node that cannot update its state.
