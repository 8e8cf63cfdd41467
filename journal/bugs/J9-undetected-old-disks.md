# J9: old disks that go undetected

Found by review, and listed as uncovered in [old-disks](../old-disks.md) and in the recovery manual. In each case saved writes vanish without an error.
All four are now narrower. None can be closed completely.

## Old bytes in the marker file

The marker's scope was its inode, which lasted for the whole boot. Each start now renames a new file over the marker, so the bytes of any earlier
run have the wrong scope. That happens under the directory's lock; before it, a refused second process would detach the running one from its marker.
Test: `RestartMarkerTest.bytesOfAnEarlierRunAreInvalidInTheMarker`.

Bytes that were copied during the latest run stay valid. Comparing the file's ctime with a time inside it would detect those. It was rejected on
paper: `chown`, a rename or a relabelled volume also change ctime, and would make ordinary restarts suspect.

## A memory snapshot

Peers now record each process's run number, and refuse a process whose number is not above that of another run of the same continuity id.
Test: `IdentityAdmissionTest.snapshotWithAValidMarkerIsRefusedOnceALaterRunIsKnown`.

No complete fix exists. Stop n1, snapshot n2, write through n0 and n2, stop n0, restore n2 and start n1. The disks and memory of n1 and n2 are now those
of a history in which n2 was only paused, and n0 stopped without a write. There they must elect a leader, because a minority's failure must not
stop a shard. They cannot act differently here.

## A disk from a time with one voter

A suspect asks the other voters of its log. With none, it led at once, and answered from the old data. It now keeps recovering for 3 s after the node starts
to listen, and afterwards while its route shows a voter on another node beyond its last index (`RouteMembershipCheck`). A peer's later membership ends the
wait, and the usual rules apply. Tests: `OldDiskTest.diskFromBeforeTheClusterGrewServesNoOldData` and `soleReplicaThatHasSinceMovedNeverLeadsAgain`.

Asking the known nodes instead of waiting was rejected on paper: a disk from a cluster of one knows none. For the same reason, such a disk that no node
reaches cannot be told from a single node that has rebooted, which must lead. In a larger cluster the replica could wait for a metadata leader, but existing
shards are promised to work without one, also after a restart.

Cost: a group of one voter is unavailable for 3 s longer after a reboot. That wait proved too short: see [identity-2](identity-2-admission-outlasts-wait.md).

## `trust-disk` on an old disk

The command ignored what the start had found. A start now records in the runtime directory if the marker has more batches than the disk, or a copy of
the disk has had a later run. `trust-disk` then gets a 409, also after further restarts. Deleting the record accepts the loss, for a shard whose other voter is gone
for good. Test: `OldDiskTest.trustDiskRefusesADiskThatTheMarkerProvesOld`.

After a reboot nothing on the node, or on a peer that missed the writes, distinguishes an old disk from a current one. The command exists to
decide exactly that case, so it cannot be checked there.

## Second attempt

The last paragraph was too pessimistic, and so was the timeout.

| Case | Change | Test |
|---|---|---|
| The marker proves a rollback, and the machine then reboots | The record moved from the runtime directory to `log/rolled-back`, and lasts until all replicas have caught up. | `OldDiskTest.proofOfARollbackOutlastsARebootButNotTheCatchUp` |
| Files are restored, and the machine reboots | The [fingerprint](identity-1-trusted-copy.md) shows the copy, and `trust-disk` gets a 409. | `CopiedDirectoryTest` |
| A shard's former sole voter is cut off | It waits without a timeout, until a metadata leader has confirmed its route. | `OldDiskTest.isolatedSoleReplicaDoesNotLeadAfterAReboot` |
| The metadata group's former sole voter is cut off | It waits until one other node has answered, if its stored state shows one as running. With a record of a restoration, stopped nodes and seeds count too. | `OldDiskTest.isolatedSoleMetadataVoterOfTwoNodesDoesNotLeadAfterAReboot` |

Waiting for every known node after a plain reboot was rejected on paper: a cluster that has shrunk to one node, with its old `seeds`, would never start again.

Cost: after a reboot, a shard with `number_of_replicas: 0` needs a metadata leader or `trust-disk`. After a power loss of both nodes of a cluster of two, the metadata needs both, or `trust-disk`.

Three cases remain. In each, every running node sees exactly what it sees in a history in which it must serve:

| Case | Equal to |
|---|---|
| A volume snapshot is restored, the machine reboots, and the operator runs `trust-disk` | The same without the restoration. `trusted_old_disk_loses_writes.py` now shows this case, by keeping the fingerprint's inode; `--file-copy` is its former case. |
| An old disk knows no running peer, and none reaches it | A single node that reboots, or is restored on purpose |
| A memory snapshot of the latest run | A pause; see above |

Having the absent voter report the loss at its return was rejected on paper. Its commit index is not durable, so it cannot tell its last acknowledged entries from uncommitted ones,
and the shard has accepted other writes by then.

## Third attempt

The second of those cases was no true equality. A directory with `log/copied` or `log/rolled-back` differs from a reboot, and only the operator knows whether it was restored on purpose. Its sole voters now wait
until that file is deleted. `cluster up` deletes `log/copied` if all its nodes have one, because it knows that no node is absent. Test: `OldDiskTest.restoredDiskWithoutPeersWaitsForTheOperator`.

The other arguments were checked again, by looking for any input that differs between the two histories. All hold.

| Case | Candidate | Why it fails |
|---|---|---|
| A volume snapshot and a reboot, then `trust-disk`, or a sole voter that knows no later peer | A counter outside the volume, or the age of the last write | The root volume can be restored too, and a container has none. An old write also follows a long shutdown. |
| An overridden refusal, and the original starts again | See [identity-1](identity-1-trusted-copy.md#why-the-original-cannot-be-stopped) | Neither the original nor its peer has received anything since the copying. |
| A memory snapshot or a clone | A jump of the clock, or the hypervisor's generation id | A pause has the same jump. Not every hypervisor has the id, and the snapshot can be taken just after it was read. |

The simulator's seed 294 then failed, with three voters and so outside the changed rules. A corrupt voter reopened long enough to elect a leader, beside a suspect. The simulated operator saw that leader in one poll, and never ran
`trust-disk` for the documented stall that followed. The first correction decided by the suspect's wait, and checked for a leader only at the end.

A second model replayed the seed. The restarted corrupt voter led term 2, and failed on its damaged segment before the suspect had received an entry, which leaves the stall of J27. So the test was wrong, and not the system.
The correction was too loose, however: it would have excused a group that kept electing leaders without repairing itself. The operator again requires no leader at every poll, and first waits 3 s if a waiting group has one. The seed passes on the code on which it failed.

Two more cases are in [restored-sole-voters](../restored-sole-voters.md).
