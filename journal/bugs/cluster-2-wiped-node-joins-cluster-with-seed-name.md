# cluster-2: wiped node joins cluster with seed name

Found by a model tester of node identity, on real processes. Release 0.2.0 does not have it.

- **Symptom.** An empty node starts before its seeds, and a former cluster's node with a seed's name contacts it: it joins that cluster. Without another seed, any name suffices.
- **Cause**, read in the code. An empty node admits every peer, and `PeerConnector.skipAddress` falls back from a seed's configured address to the one that the foreign node published.
- **Fix.** A node that belongs to no cluster does not fall back to published addresses.
- **Cost.** An empty node finds a seed only at its configured address, as in 0.2.0.
- **Limit.** The limits of [identity-4](identity-4-foreign-join.md) remain, among them the node without another seed.
- **Test.** `IdentityAdmissionTest.emptyNodeIgnoresTheAddressPublishedUnderASeedName` fails without the fix. `wiped_node_joins_cluster_with_seed_name.py` passed its one run.
