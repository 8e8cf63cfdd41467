# core-8: an unreadable sector failed gets with 500, and a write stopped the node

**Found by** a model tester of the core, with `EIO` injected into real processes of 596f9e9.

**Symptom.** Gets of one saved document failed on all nodes under green health, although two replicas were intact.

**Cause.** RocksDB reports a wrong checksum as `Corruption`, and a failed read as `IOError`. Only the first became a
`CorruptDataException`, which is what each reader of the store handles by stopping its replica.

**Fix.** The store translates `IOError` in gets, scans and checksum verification to `CorruptDataException`. That one place covers
gets, writes, background jobs, repair and copies.

**Test.** `UnreadableTableTest` makes `pread` of a real table fail, by replacing its descriptor with that of a directory.

**Cost.** A transient read error also failed the replica, until [limits-13](limits-13-transient-read-error.md).
