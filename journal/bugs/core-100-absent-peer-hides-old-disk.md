# core-100: a peer that was absent hides an old disk

A model tester found it on real processes. After a volume snapshot was restored with a reboot, 14 of 22 acknowledged writes got 404 in shards with one voter.

- **Cause:** a peer that knew only the snapshot's run admitted the old disk, and superseded its continuity id. Its handshake made the other peer's `RunRegistry` drop the later run of that id, so no node asked for a comparison.
- **Fix:** the registry keeps a superseded run, also in its file, until it admits a successor. Every admission now checks for the comparison, not only the replacement of a holder. The file's form is unchanged.
- **Test:** `OldDiskTest.peerThatWasAbsentDoesNotHideASnapshot`, and `identity/absent_peer_hides_old_disk.py`.
- **Cost:** one more handshake after a reboot that a peer has missed.
- **Limit:** if the only informed peer stays away until the others have confirmed the sole voters, no running node can know of the later run.
