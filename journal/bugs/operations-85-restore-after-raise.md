# operations-85: a restore at level 4 refuses retries if the index was deleted at level 3

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The retry of a lost write gets 422 `idempotency_key_expired_exception`. With the raise before the deletion, and on 0.4.0, it gets 201.
- **Cause.** At level 4, `WriteHistoryPlanner.endDeletionFloor` needs a `Deletion` record, which level 3 does not store.
- **Fix.** The raise gives each unused index name with a floor a `Deletion` without a UUID. The finished restore of an index that this cluster has deleted ends that floor.
- **Rejected on paper.** Ending it for any restore, as level 3 does. The state lists the UUIDs of the last 1,000 deleted indices, which excludes the backups of all others.
- **Tests.** `WriteHistoryPlannerTest.floorFromTheThirdLevelEndsWithTheRestoreOfADeletedIndex`, and `upgrade/restore_after_raise_refuses_lost_write.py`.
- **Limit.** Level 3 does not record which name a deleted UUID had. The restore of another deleted index under that name ends the floor too, as it did before the raise.
- **Cost.** The raise stores one `Deletion` for each such name, in a form that only level 4 has.
