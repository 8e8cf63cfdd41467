# Later findings: the fixes of node identity and health

A model tested commit 617d388b on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## identity-6 (unrepeated): an empty node confirms an old sole voter; acknowledged writes are lost (R3, B1)
ClusterFormation.compareStateWithPeer completes on any DISCOVER answer, also hasData=false. operations/empty_peer_confirms_old_disk.py
## identity-7 (unrepeated): one EIO in a flush still fails the replica until a restart (limits-13 is not fixed)
The reopening after 30 s gets the same RocksDB instance (StoreDirectory.open), with its background error. core/flush_error_stops_shard.py
cluster-5 is not fixed either at 617d388b: in core/compaction_read_error_stops_shard.py all three replicas fail again after 30 s with the same stored error.
## identity-8: a drain whose target refuses the copy (new 512 MiB reserve) waits without `problem` (R13). core/drain_to_small_disk_gives_no_reason.py
## identity-9: regression of R8: after a power loss of two nodes, the one that returns serves none of its sole replicas. operations/rebooted_sole_voter_needs_metadata.py
