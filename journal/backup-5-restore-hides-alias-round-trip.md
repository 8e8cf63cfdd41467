# backup-5: restore hides alias round trip

Found by a model tester of backups, on real processes. **Open**. It is a gap in the fix of [J4](J4-alias-round-trip.md).

- **Symptom.** A consumer is `left_behind` after its alias returned: a restore makes it `running`, without the writes that it missed.
- **Cause**, read in the code. Neither the manifest nor `RestoreReferences.ConsumerRequest` has `ConsumerConfig.missedAlias`.
- **Test.** `restore_hides_alias_round_trip.py` is an expected failure.
