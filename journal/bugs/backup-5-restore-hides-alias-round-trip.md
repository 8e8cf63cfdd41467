# backup-5: restore hides alias round trip

Found by a model tester of backups, on real processes. It was a gap in the fix of [J4](J4-alias-round-trip.md).

- **Symptom.** A consumer is `left_behind` after its alias returned: a restore makes it `running`, without the writes that it missed.
- **Cause**, read in the code. Neither the manifest nor `RestoreReferences.ConsumerRequest` has `ConsumerConfig.missedAlias`.
- **Fix.** Both have it now. It needs feature level 2, as J4 does, and has no other cost.
- **Test.** `RestoreIT.consumerStaysLeftBehindAfterItsAliasHasReturned`.
