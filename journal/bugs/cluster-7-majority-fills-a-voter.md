# cluster-7: the majority's writes fill a voter, which then serves no group

Found by a model tester of the fix of [J29](J29-one-full-voter-blocks-writes.md), which caused it. Writes to one index filled a voter's disk
to the last byte. Its sole replicas became unreadable, and stopping a second node ended the reads of all indices and the metadata.

**Cause.** A follower stored entries until nothing was left, including the reserve that all groups of its node share.

**Fix.** Without usable space, a shard's follower stores 8 MiB more, and then only answers heartbeats (`FullDiskQuota`). If its group commits
nothing without it for a second, the quota is renewed: client writes are then refused, and acknowledgements and trims must still commit.

| Failed or rejected | Why |
|---|---|
| The quota for the metadata group too | A drain stalled in `DrainTest`. |
| The leader withholds the entries while a majority has space; on paper | The catch-up would fill the disk once the second node stopped. |
| Undo J29 | One full disk would again stop all writes, whereas what remains here takes two faults. |

**Tests.** `DiskFaultTest.writesToOneIndexLeaveAFullVoterAvailableForOthers` and `disks/filled_voter_stops_reads_during_restart.py`.
`voterThatTheMajorityHasFilledStillDeletesAnIndex` now writes to eight shards, so that it still fills the write-ahead log.

**What remains.** A shard that has written past its full voter has two current replicas. If one stops, that shard serves no reads until it
returns, or until the full voter has space and catches up. Health is yellow before that. No design avoids it while writes continue, because
the voter cannot store them. 0.2.0 refused those writes, and kept the reads.

**A simulator seed.** With this change, seed 90 reached a [documented wait](../../docs/recovery.md#the-price-of-the-suspect-rule): the sole metadata
voter had rebooted, and its only peer that was not draining was wiped. `DiskOverride` did not know that case, and now accepts it.
