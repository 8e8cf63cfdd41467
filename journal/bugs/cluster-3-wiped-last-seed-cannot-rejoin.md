# cluster-3: wiped last seed cannot rejoin

Found by a model tester of node identity, on real processes. The fix of [identity-4](identity-4-foreign-join.md) caused it.

- **Symptom.** A node is wiped, and its other seeds have been removed from the cluster: it does not rejoin.
- **Cause**, read in the code. `discoverState` asks connected nodes only if `seeds` names no other node.
- **Fix.** An empty node sends its other seeds to every node that has connected to it (`Rejoiner`). That node answers with the state if its metadata leader lists the sender as a member that is not draining, and
  each of those seeds is draining or removed, and was known to it at that address. A node without another seed is the trivial case of this rule.
- **Rejected on paper.** Joining any cluster that lacks the node's seeds: a node that is wiped for a new cluster would return to its old one.
- **Cost.** A new request, `metadata.rejoin`. A wiped node without another seed now needs a metadata leader to rejoin.
- **Limit.** A peer knows a removed seed from its own `seeds`, or until its restart. If all others have restarted with new `seeds`, the wiped node needs those too.
- **Tests.** `RejoinTest.nodeWhoseOtherSeedHasLeftRejoins`, and `wiped_last_seed_cannot_rejoin.py`.
