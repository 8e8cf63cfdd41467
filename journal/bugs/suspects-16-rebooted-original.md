# suspects-16: a rebooted original serves an index that lacks the writes of its copy

Found by a model tester, from K3 of the review of admitted limits. It is the part of identity-1 in which a peer has seen the copy.

## Symptom

A node was moved by a copy of its directory, which took 30 writes. The copy stopped, and the original started after a reboot. 14 of the writes got 404, and health was green.

## Cause

A reboot gives a new continuity id, and peers admitted any such process once the name's holder was silent. Nothing compared the new process with the one that it replaced.

## Options

| Option, on paper | Result |
|---|---|
| Refuse a low run number as superseded | Needs no new message, but every such node exits, once for each peer, before it can catch up. |
| Let the node compare its registration in the cluster state | Its first heartbeat overwrites that registration, so heartbeats would have to wait for a metadata leader. |
| Admit the node, and tell it afterwards | The peer must store what it has yet to tell, and messages flow before the node knows. |
| Refuse the handshake, with the replaced run, until the node has compared its disk | Chosen. The peer stores nothing, and admits no process that does not know. |

The peer cannot decide alone. A low run number also fits a disk that has replaced another while the peer was down, and a high one fits an original that started several times without a network.
So the peer only asks, if the number is not higher or the process does not name the replaced continuity id as superseded. The node decides from its own registry of runs.

## Fix

From feature level 4, such a refusal carries the replaced run. If the disk does not descend from it, the node creates `log/rolled-back`. It then adds that run's id to the ids in its handshake, which ends the refusals.
Its sole voters wait, its other replicas catch up, and `trust-disk` gets a 409. This also detects a volume snapshot that is restored with a reboot, if the node has started since the snapshot (part of J9).

## Cost and limit

Such a node needs a second handshake. An ordinary reboot is never asked. Nothing changes below level 4, or if every peer that has seen the later run is absent.

Tests: `OldDiskTest.soleReplicaOfAnOriginalThatRebootsAfterItsCopyWaits`, `snapshotFromBeforeARestartIsToldFromAReboot`, `diskThatKnowsNoPeerIsAdmittedAfterTheComparison`, and `rebooted_original_replaces_stopped_copy.py`.
