# J26: one of two voters is lost, and the shard waits for an operator

Found by review, as [two-voters](../two-voters.md) records. **Partly open.**

## Fixed: the voter is `FAILED`, or its old disk holds an earlier identity

The restoration ran only on a node without any replica of the shard. It now also replaces these two kinds, if the route has just two voters. The local files are deleted only after the peer's copy
is staged and the peer has confirmed again that it is intact, as in [J8](J8-restored-voter-loses-writes.md).

Tests: `LostVoterTest.failedVoterIsRestored` and `voterIsRestoredOnADiskWithItsEarlierIdentity`. The second at first passed without the fix, because the node returned before the leader had stepped down. The fix has no known cost.

## Open: the voter's node is down

An index that is created while one of three nodes is down has two voters. If one of those stops before the third node has joined the shard, it has no leader, although two nodes run.

The survivor must not continue alone; [two-voters](../two-voters.md#a-destroyed-machine) shows that one old disk would then lose writes. It also has the two ways to avoid such shards. Refusing the creation
would make every outage of one node block new indices. Making the absent node a voter would stall the shard at any reboot until that node returns. Neither was built.

`two_voter_index_stalls.py` is an expected failure.
