# Restored sole voters: evidence that was fetched and then ignored

Found by a model tester on real processes, after the [third attempt at J9](bugs/J9-undetected-old-disks.md#third-attempt).

## The metadata forks

In a cluster of two nodes, the only metadata voter returned with an old disk. Health was green, but 10 of the 14 aliases that were acknowledged afterwards got 404.
The count was the same for a volume snapshot, for restored files with the documented override, and on release 0.3.0. With the current disk it was 0.

The voter fetched its peer's later state, and compared only the voters in it. It then led from its old log, and assigned ten version numbers a second time. Both nodes ignored those versions,
and applied the next deltas to a state that the leader did not have.

| Option | Result |
|---|---|
| Keep waiting when a peer has a later state | Rejected on paper. The operator's only way on is `trust-disk`, which forks again. |
| Number the old state above the peer's | Rejected on paper. It drops acknowledged indices and consumers of which a copy exists. |
| Log the stored state when it is ahead of the log | Chosen. Nodes store only committed states, so the later one is right. |

The entry is a complete state, which is an existing format. The receipts of the skipped versions are lost, so they count as evicted, and an older command gets a 504.
A deposed leader can also see a later state, but its entry cannot commit. A sole voter without a leader now asks every known node, so the state arrives before a `trust-disk`, and also from a node that the old disk does not know.

Open: `trust-disk` on the old disk while the peer is absent still forks, because states have no ancestry to compare. The manual says to empty that peer. Release 0.5.0 [detects it](bugs/J9-forked-cluster-state.md).

Tests: `OldDiskTest.soleMetadataVoterContinuesFromTheLaterStateOfItsPeer`, `MetadataImageTest`.

## A refusal was forgotten at the next start

A node moved to another machine by a copy, and took 30 writes to an index without replicas. Its original was then started, refused as superseded, and started again, as a supervisor does.
Health was green, and 15 of the 30 documents got 404. The refusal had only deleted the restart marker, so the second start looked like a reboot.

A refused process now creates `log/superseded`, which the next start turns into `log/rolled-back`. Creating that record directly does not work, because a start deletes it when no group was suspect.
A refusal as a duplicate counts too: a rebooted original would otherwise retry until the copy restarts. The cost: after an empty node has taken a name by mistake, the right directory's sole voters wait for the operator.

An original that reboots while the copy is down is not refused, and still lost the 15 documents. The manual had offered that reboot in place of deleting the original, and no longer does.
Peers could often tell from the run number. Refusing on it was rejected on paper, because every old disk would then exit before it catches up.

Test: `OldDiskTest.soleReplicaOfARefusedDirectoryWaitsForTheOperator`.

## Smaller finds

| Find | Outcome |
|---|---|
| A wiped node without `cluster-uuid` counted as up in health and `status`, and answered `_tasks` and `_nodes` with empty lists. | It counts as unreachable, and answers 503. Tests: `JoinTest`, `NodeInfoRoutesTest`. |
| `cluster up` waited without a message after all node directories were deleted. | It fails at once, and says how to form a new cluster. Test: `LocalClusterTest`. |
| A sole metadata voter that reboots within 3 s after a drained node stopped waits for that node. | Kept, as part of identity-9. A snapshot from a drain that was later cancelled has the same state. |
| A single node whose `log/wal` is zero-filled over all its live frames, but not to its end, starts after a reboot without those writes. | Kept. It is the limit of a log that has lost its last frames. |
