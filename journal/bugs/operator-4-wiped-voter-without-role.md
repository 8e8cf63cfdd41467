# operator-4: a wiped voter that returns without its roles shrinks the cluster

Found by a model's test of c592f110, with `identity/wiped_voter_without_role_shrinks_cluster.py`.

- **Symptom.** One of three nodes is replaced with an empty disk and `roles = search`. It joins, the metadata group shrinks to one voter, and health is green.
- **Cause.** Only the node checked its roles, against its own copy of the cluster state, which was empty.
- **Fix.** The metadata leader refuses the heartbeat of a node that drops the role of one of its voters, and the node exits with that message.
  It also refuses a node that is no voter yet, if a group of three would shrink without its role, as during the drain of another manager.
- **Test.** `MixedPlacementTest.wipedVoterWithoutItsRoleIsRefused` and `spareManagerKeepsItsRoleOnlyWhileADrainNeedsIt` fail without the fix.
- **Cost.** Such a node needs its former roles and a drain first, as it does with its disk.

A check on the node, once it has fetched a state, was rejected: that state can be stale, and the node would register before or despite it.
