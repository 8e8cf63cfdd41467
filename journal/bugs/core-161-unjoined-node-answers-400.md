# core-161: a node that had not joined answered valid searches with a final 400

A model tester found it on real processes, after wiping a node. `knn`, `hybrid`, `suggest` and `percolate` got "require feature level 3, but the cluster is at level 2".

The routes read the feature level of the empty cluster state. [core-160](core-160-level-of-unjoined-node.md) has the same cause, and describes the fix and its cost.
The tests are `UnjoinedNodeIT` and `search/unjoined_node_refuses_vector_search.py`.
