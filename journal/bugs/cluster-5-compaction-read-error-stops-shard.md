# cluster-5: one failed read in a compaction stops a replica, which does not reopen

Found by a model tester of the core, at d76fd6aa. It is [fixed](cluster-5-store-io-error.md). The cause was read in the code.

- **Promise.** R15, R2. docs/recovery.md: a read has four attempts, and the replica reopens in 30 s.
- **Trigger.** Plain bulks, and one `pread` of a table file that fails with EIO on each node. The replicas compact within one second of each other.
- **Observed.** `42 s after [1, 1, 1] failed reads, a write has status 503; health: ('red', ['[listings][0]: no leader: node [n0] holds a failed replica; ...`
- **Cause, by the code.** RocksDB keeps the compaction's error, and the next write or flush returns it. `NativeGuard.translateException` makes it an `UncheckedIOException`; `Replica.fail` reopens only for `UnreadableDataException` or a full disk.
- **Repeats.** 2 of 2 on three nodes, 1 of 1 on one. The control passes.
- **Release.** Has it. It is a remainder of limits-13, whose README row names only flushes and openings, and has no test.
- **Script.** `compaction_read_error_stops_shard.py` (80 s).
