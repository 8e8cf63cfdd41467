# Last findings: the fixes of quotas

A model tested commit 1b698e7f on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## cluster-10: cluster-7 remains with many shards (L7). UNREPEATED so far
Trigger: as cluster-7 (one node has 40 MiB usable; 600 MiB of writes), but the busy index has 64 shards.
Cause: FullDiskQuota is 8 MiB per replica, not per node; the reserve is at most 512 MiB.
`core/many_shards_exhaust_full_follower_reserve.py`: "n2 has 0 MiB free: after n1 stops, a search of listings gets 503, and 26 of 40 gets succeed"; no metadata leader.
