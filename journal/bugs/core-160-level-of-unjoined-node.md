# core-160: `load` takes feature level 2 from a node that has not joined, and loads a file again

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- **Severity:** doubled events and reverted edits, with exit code 0.
- **Promise:** C7, B2, R9; docs/load.md, "Run the same command again, from any machine".
- **Trigger:** `load` runs through a load balancer that has one replaced (empty) node in rotation before that node has joined. The file has ids, was loaded before, and the state directory is new. The one request for the level must reach that node; the others get 503 there and are retried. With `--url` naming the nodes, the client stays on one node, so that is safe; so is a balancer that checks `/_ready` first.
- **Cause:** `GET /_cluster/feature_level?local=true` answers `200 {"level": 2, "nodes": []}` from `ClusterState.EMPTY` (`FeatureLevelRoutes.getLevels` has no `isFormed` check; the other `local=true` reads answer 503). `IndexContents.fetchFeatureLevel` believes it, and `LoadPlanner.findStart` then never reads the index's records.
- **Script:** `load/load_takes_level_from_unjoined_node.py` (2 of 2 runs, at the first and second load; the control passes 15 loads)
- `VIOLATION: a repeated load exits with 0; the feed has 41 events, expected 21; the edited price is 100, expected 80`
- **0.4.0:** it repeats such a file without any fault (connectors-15), so this is a gap in that fix.
