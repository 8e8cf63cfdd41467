# core-164: a bootstrap that gets 503 still forms a second cluster

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- **Severity:** low. Two clusters acknowledge writes under one set of addresses, but the manual says to bootstrap once.
- **Promise:** R9, "Bootstrap is idempotent"; docs/cluster.md, "All seeds join the new cluster", and a node that finds another cluster gets 409.
- **Trigger:** a start script sends the bootstrap on every node at once, and repeats it until 200. `n0` has the default `seeds` (itself), and the others name all three.
- **Cause:** `ClusterFormation.formCluster` stores the initial state before `announceCluster` has reached every seed, and nothing undoes it. Two of its three voters elect a leader. The repetition then returns 200 because `version() > 0`, although seed `n0` is in another cluster.
- **Script:** `metadata/refused_bootstrap_forms_second_cluster.py`
- `VIOLATION: bootstraps get [200, 503, 503] and then [200, 200, 200]; 2 clusters exist; creations of one id get [201, 201, 409]`
- **0.4.0:** not run; these methods are unchanged since (lead U19).
