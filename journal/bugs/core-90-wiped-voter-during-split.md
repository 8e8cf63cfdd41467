# core-90: a shard stays leaderless if one of two voters is wiped during its split

Found by seed 811 of `ClusterSimulationTest`. It was not tried on real processes.

- **Symptom.** A drain leaves a shard with two voters while it splits, and one of them is wiped. The cluster state routes to the children. The other voter
  still has the parent, with 366 entries of which it knows 362 to be committed, and never gets a leader.
- **Cause.** The lost voter had applied and reported the split. Its node then asks the peer only about the routed shards, which the peer lacks.
- **Fix.** If the peer lacks the shard, `LostVoterRestorer` asks which ancestor it holds, and restores the voter in that group under the same conditions.
  The two elect a leader, which commits the split again. That equals one disk that was rolled back to before the split, which the suspect rule covers.
- **Test.** `LostVoterTest.voterIsRestoredFromAPeerThatHasNotAppliedASplit` gets 503 without the fix. Seed 811 passes with this change alone.
- **Cost.** The RPC `replication/find-owner`, from feature level 4. Below it, the shard waits until the level is raised.

| Other option | Why not |
|---|---|
| Compute the ancestor | Ranges of odd size make it ambiguous, and the cluster state does not keep the first shard count. |
| The peer commits its split entry because the route shows the split | The route does not say which entry was committed. After a joint membership, the peer's may be a stale one. |

**Not covered**, by the code: the lost voter's node still holds a `FAILED` replica, or one of an earlier identity, on the other side of the split than its peer.
Its range is then in use, so nothing is restored until the operator empties that disk.

Two tests then tried it. With failed children beside a peer that has the parent, the shard recovers (`failedVoterIsRestoredFromAPeerThatHasNotAppliedASplit`).
With a failed parent beside a peer that has the children, it has no leader after three minutes (`failedVoterThatHasNotAppliedASplitIsRestored`, expected to fail).
Deleting that parent for the copy of one child was rejected on paper: it may hold the only intact log of another child, so the peer must first confirm all of them.
