# Last findings: the fixes of quotas

A model tested commit 1b698e7f on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## cluster-10: cluster-7 remains with many shards (L7). UNREPEATED so far
Trigger: as cluster-7 (one node has 40 MiB usable; 600 MiB of writes), but the busy index has 64 shards.
Cause: FullDiskQuota is 8 MiB per replica, not per node; the reserve is at most 512 MiB.
`core/many_shards_exhaust_full_follower_reserve.py`: "n2 has 0 MiB free: after n1 stops, a search of listings gets 503, and 26 of 40 gets succeed"; no metadata leader.

## cluster-11: one low voter refuses writes although the consumer keeps up. UNREPEATED so far
Trigger: one voter has 480 MiB usable; one shard gets over 4 MiB/s; a queue consumer is one bulk (1 MB) behind.
Cause: StatusReports.describeFullDisk measures the log from the trim floor (moved every 2 s), not from the consumer's position.
`core/low_voter_refuses_writes_without_backlog.py`: "51 of 150 bulks are refused".

## cluster-12: a follower beyond its FullDiskQuota never frees a released backlog (R14, R15). UNREPEATED so far
Trigger: a backlog fills n2; n2 is stopped (runbook), the backlog grows, n2 starts and replicates to 0 usable; the consumer is deleted.
Cause: every append becomes toHeartbeat(), which any log accepts, so the leader never sets needsCopy; n2 keeps 876 MiB of obsolete log.
`core/lagging_full_follower_keeps_released_log.py`: "75 s after the trim, n2 has 0 MiB usable; logs in MiB: [3, 3, 876]".
