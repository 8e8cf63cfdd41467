# core-100: a peer that was absent hides an old disk

A model tester found it on real processes. After a volume snapshot was restored with a reboot, 14 of 22 acknowledged writes got 404 in shards with one voter.

- **Cause:** a peer that knew only the snapshot's run admitted the old disk, and superseded its continuity id. Its handshake made the other peer's `RunRegistry` drop the later run of that id, so no node asked for a comparison.
- **Fix:** the registry keeps a superseded run, also in its file, until it admits a successor. Every admission now checks for the comparison, not only the replacement of a holder. The file's form is unchanged.
- **Test:** `OldDiskTest.peerThatWasAbsentDoesNotHideASnapshot`, and `identity/absent_peer_hides_old_disk.py`.
- **Cost:** one more handshake after a reboot that a peer has missed.
- **Limit:** if the only informed peer stays away until the others have confirmed the sole voters, no running node can know of the later run.

## If the informed peer returns late

Still open. `identity/late_peer_cannot_reveal_old_disk.py` shows it on five nodes: 10 of 18 acknowledged writes got 404. It needs a run that no metadata voter which is now running has seen.

Until that peer returns, every running node has the same files as after a plain reboot beside a dead node. So any fix must also stop the sole voters in that ordinary case:

| Option, on paper | Defect |
|---|---|
| Confirm a sole voter only once every other node has answered | With one dead node anywhere, each reboot stalls that node's shards until `trust-disk`. |
| Let a run lead only once the metadata group has stored it | A restart without a metadata majority stops those shards, against P5. |
| Stop the shards when the peer returns | They have taken new writes by then, and no disk has the lost ones. |

None covers a snapshot from the node's last run, which no peer can tell from the current disk (J9). The writes had one replica, and the restore of the snapshot overwrote it.
