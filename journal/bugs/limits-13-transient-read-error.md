# limits-13: two transient read errors left a shard without a leader

**Found by** a model tester of inputs and limits, with one `EIO` injected into each real process. A regression of core-8's fix.

**Symptom.** One get failed the leader's replica, and its retry the successor's. Writes got 503 until a restart, with all data intact.

**Cause.** One `IOError` counted as damage, a failed replica was never reopened, and a rebuild needs a leader.

**Fix.**

- Gets, scans and checksum verification make four attempts, 20 ms apart. A scan continues after its last key, unless it has no
  snapshot and the store has changed.
- A replica that still cannot read fails as before, and reopens after 30 s unless it has been deleted.
- A lack of file descriptors is no longer reported as damage.

**Tests.** `UnreadableTableTest` and `DiskRecoveryTest.majorityThatFailedOnReadErrorsReopens`. The scan test first failed by its own
mistake: it ignored the trailer of a stored value.

**Cost.** A failing read blocks its thread for 60 ms. A replica with a bad sector that is not replaced within 30 s reopens, and fails
again at the next read of that sector.

**Not covered.** An I/O error that reaches the replica from a flush or from opening the database did not reopen it; see [cluster-5](cluster-5-store-io-error.md).
