# cluster-10: many shards exceed a full follower's reserve

Found by a model tester of the fix of [cluster-7](cluster-7-majority-fills-a-voter.md). With 64 busy shards, the disk still filled to the last byte.

**Cause.** Each replica had a quota of 8 MiB, and could exceed it by one message.

**Fix.** The groups of a node divide 16 MiB, and the message that would exceed a share is not stored. Only a renewed quota admits it,
because its group can commit nothing otherwise.

**Tests.** `DiskFaultTest.writesToOneIndexLeaveAFullVoterAvailableForOthers` with 32 shards, and `disks/many_shards_exhaust_full_follower_reserve.py`.
`voterThatTheMajorityHasFilledStillDeletesAnIndex` now also changes the metadata, so that it still fills the write-ahead log.

**Cost.** On a full node with many replicas, those of rarely written shards begin to lag sooner.
