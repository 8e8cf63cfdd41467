# cluster-2: wiped node joins cluster with seed name

Found by a model tester of node identity, on real processes. **Open**. Release 0.2.0 does not have it.

- **Symptom.** An empty node starts before its seeds, and a former cluster's node with a seed's name contacts it: it joins that cluster. Without another seed, any name suffices.
- **Cause**, read in the code. An empty node admits every peer, and `PeerConnector.skipAddress` falls back from a seed's configured address to the one that the foreign node published.
- **Test.** `wiped_node_joins_cluster_with_seed_name.py` is an expected failure.
