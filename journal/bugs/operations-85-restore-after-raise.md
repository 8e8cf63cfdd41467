# operations-85: a restore at level 4 refuses retries if the index was deleted at level 3

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The retry of a lost write gets 422 `idempotency_key_expired_exception`. With the raise before the deletion, and on 0.4.0, it gets 201.
- **Cause**, read in the code. At level 4, `WriteHistoryPlanner.endDeletionFloor` needs a `Deletion` record, which level 3 does not store.
- **Fix.** None was tried.
- **Test.** `upgrade/restore_after_raise_refuses_lost_write.py` is expected to fail.
