# J9: the cluster state forks when a sole metadata voter is trusted on an old disk

Known from [restored-sole-voters.md](../restored-sole-voters.md), which left it open because states have no ancestry. A model's review of the limits proposed to record one.

## Symptom

The only metadata voter returns with an old disk while its peer is absent, and gets `trust-disk`. It assigns versions that the peer already has. When the peer returns, the higher version wins, or the peer applies
deltas to another state. Either way, acknowledged indices and aliases vanish or differ between nodes without an error.

## Options

| Option, on paper | Result |
|---|---|
| A random lineage id in every state | Heartbeats, discovery and publications compare versions alone, so each would need the id too. |
| Skip versions, and nothing else | The peer drops its later state silently. |
| Skip versions, and list the skipped range | Chosen. No version is assigned twice, so every comparison stays as it is. |

## Fix

From level 4, a sole voter that has not yet registered its continuity id first logs a `VersionGap`. A node whose own version is in a listed gap holds changes that the voter has lost. It exits before it stores the new state,
and names both ways on. A node with an ancestor joins as before, so an honest `trust-disk` costs nothing.

The gap follows every reboot of a sole voter, not only `trust-disk`: a disk from before its peers joined waits for nobody. Its end follows the clock, so that a second restore of the same snapshot also skips the versions of the first.

## Wrong guess

The first version stopped every node in a gap. `SearchReplicasTest.theSoleVoterDoesNotReuseTheTermOfAStoppedReplicasLostEntries` then failed: its search node's later versions held only the registrations of restarts,
so nothing was lost by joining. A gap now carries a digest of what requests and placement had stored, and a node with the same digest joins.

## Cost and limit

One log entry after each such reboot, and versions with 16 digits. A state lists its last 16 gaps, so a peer that is absent for more reboots adopts the voter's state. The operator still gives up one side's changes.

Test: `OldDiskTest.peerWithAStateThatTheTrustedVoterHasLostDoesNotRejoin`.
