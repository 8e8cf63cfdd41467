# clients-44: a run that sent nothing reordered the checkpoints of 0.2.0

- **Found by** a model tester of the [loader's new ids](../load-identity.md), which caused it. 101 rows made 181 events.
- **Cause.** They were ordered by modification time, and that run rewrote one.
- **Fix.** The time becomes the checkpoint's sequence number before it is rewritten.
- **Test.** `LoadIdentityIT.aRunThatSendsNothingKeepsTheOrderOfLegacyLoads`.
- **Cost.** None. A copy of the state directory must still keep the times of such checkpoints.
