# retries-2: restore by index sends alias writes to old index

Found by a model tester of retries, backups and paging, on real processes. The fix of [backup-1](backup-1-restore-takes-implicit-write-alias.md) caused it.

- **Symptom.** An alias's indices are restored one at a time, its write index last: that index does not get the alias, so writes go to the old index, and its consumers miss them.
- **Cause**, read in the code. `AliasRestore.isImplicitWriteIndex` protects a member that only the first restore made the write index.
- **Fix.** An unflagged member that is restored without the alias's other members gets `is_write_index: false`, so writes get 400 until the write index is restored.
- **Test.** `RestoreIT.aliasKeepsItsWriteIndexIfItsMembersAreRestoredOneAtATime`.
