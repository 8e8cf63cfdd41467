# identity-6: an empty node confirms an old sole voter

Found by a model tester of the second fix of [J9](J9-undetected-old-disks.md).

- **Symptom.** A former sole metadata voter returns on an old disk, and the only peer that runs is empty. The old disk leads, and acknowledged writes are lost.
- **Cause.** `ClusterFormation.compareStateWithPeer` accepted any answer.
- **Fix.** An answer counts only if the peer runs on the disk that the cluster state registers for it.
- **Rejected on paper.** Requiring only that the peer has a state: an empty node fetches the old one from its seed at once.
- **Cost.** In a cluster of two, a reboot of the metadata voter beside a wiped node needs `trust-disk`, as its shards already did.
- **Limit.** By the code, a peer that has itself been down since the old disk's time confirms it too, if no other node is reachable.
- **Test.** `OldDiskTest.wipedPeerDoesNotConfirmASoleMetadataVoter`.

## A peer that is as old

The sole metadata voter now needs an answer from every registered node, also from one that its state shows as stopped, because that one may have returned since. Only a node that was drained and stopped is exempt:
waiting for it would stall every cluster that has shrunk, and its return equals the arrival of an unknown node. The cost is that a reboot beside a dead, undrained node needs `trust-disk`.

Tests: `peerThatHasBeenDownAsLongDoesNotConfirmAnOldDisk` and `soleMetadataVoterWaitsForAStoppedNodeUnlessItWasDrained` in `OldDiskTest`.
