# core-161: a node that has not joined answers valid searches with a final 400

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- **Severity:** wrong status; clients do not retry a 400. It takes only the replacement of a disk, or a new node.
- **Promise:** R9, and docs/fences.md, "A node that has not joined a cluster answers 503 too".
- **Trigger:** `knn`, `hybrid`, `suggest` or `percolate` reaches a node with an empty disk between the opening of its port and its join. `core_history_check.py --seed 2` met it 7 times in three plain wipes beside healthy peers. Also `PUT /index` with a `percolator` field, `DELETE /index/_loads/ID` and `confirm_clock` (400), and `_trust_disk` for a peer (404).
- **Cause:** `SearchRoutes.runRounds` passes `metadata.getState().featureLevel()` of the unformed state to `RankingRounds` and `Suggestions` before any resolution. `LoadRoutes.submitCommand` does the same.
- **Script:** `search/unjoined_node_refuses_vector_search.py`
- `VIOLATION: ['knn', 'hybrid', 'suggest', 'percolate'] get 400: [knn] and [hybrid] require feature level 3, but the cluster is at level 2`
- **0.4.0:** yes, the same line (`EXECUTABLE=$CEDARLINE_0_4_0`). The control passes.
