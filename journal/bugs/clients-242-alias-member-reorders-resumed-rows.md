# clients-242: a resumed load reordered the rows of one id after its alias gained a member

A model tester found it on real processes. Release 0.4.0 has the same code.

- **Symptom.** For `index L1 100; index L1 80 (key); index L2; delete L2 (key)`, L1 ended at 100 and L2 existed, with exit code 0.
- **Cause.** `TargetIndex.isWriteIndex` was false for an alias with several members. `BulkSender.settleItems` took that for an alias that writes elsewhere, and sent the rows with keys first. Both requests reached the same index.
- **Fix.** That method says only where the alias writes. The check after each batch, which also needs a sole member, has its own.
- **Test.** `load/resumed_load_reorders_rows_after_alias_gains_index.py` failed without the fix, and runs in CI.
- **Cost.** None.
