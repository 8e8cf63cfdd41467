# operations-2: two copies of one disk vote as one replica

Found by a model tester of the operator's tools.

## Symptom

n2 is moved by copying its directory, and the old process starts again. The registered address alternates, both processes
acknowledge and vote, and about ten acknowledged writes are lost under green health.

## Cause

Only the metadata leader compared processes, only in heartbeats, and only if their disk ids differed. Raft messages counted by name.

## Fix

Every node decides in the handshake (`IdentityAdmission`), so no metadata leader is needed. A start without a valid marker already
took a new continuity id; now the peers record it.

1. A process with a new continuity id or address is refused while the holder of its name answers a probe.
2. It must answer a probe itself. Otherwise the buffered hello of a dead process, read after a pause, could supersede its successor.
3. The holder's id is stored as superseded before the handshake ends. Its open connections close at their next message.
4. Handshakes spread the last 256 superseded ids, for nodes that never met the old process.
5. A refused process deletes its marker and exits. Its next start is suspect under a new id.

Raft needed no change. A suspect votes only after q other voters have answered it, each of them has then done step 3, and the
other n - q voters, including the old process, are no majority.

| Rejected on paper | Why |
|---|---|
| Order the copies by their run numbers | Each copy counts by itself. |
| Check messages against the registration in the cluster state | After a power loss every node has a new id, and none could elect the leader that registers them. |
| Make a superseded process suspect without a restart | Its continuity id is in the manifest, in its `NodeInfo` and in assignments of initial members. |

## Tests

`IdentityAdmissionTest` and `IdentityIT`. The simulated network routes by name and has no handshake, so the simulator does not cover this.

## Cost and limits

- The first connection after a reboot takes a probe and an fsync on each peer. After a move it takes up to 3 s, if the old address drops packets.
- A new file, `metadata/runs`, which 0.2.0 ignores. It grows by about 80 bytes with each suspect start of any node.
- A holder that is paused or cut off for 3 s while a second process starts loses its name, and exits once.
- A peer whose disk is full keeps the record in memory and retries the write. If it restarts before that, it relies on step 4.
- A process of 0.2.0 neither checks nor is checked, so the guarantee holds from feature level 2.
