# operations-141: health is green with one metadata voter in a cluster of four nodes

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- **Severity:** low (a wrong status; no data is lost unless that one disk is).
- **Promise:** L18 and docs/cluster.md#health: yellow while stopping one node could take the majority from the metadata group, "in a cluster of at least
  three nodes that are not draining". The only limit is one or two *nodes*. No page says that fewer than three `cluster_manager` nodes give one voter.
- **Trigger:** four data nodes, of which one or two have the role `cluster_manager`. Health is green without `problems`. The operator follows the rule
  "wait for green, then stop the next node": health is red, and new fields, indices and patterns get 503. The loss of that disk loses the metadata.
  By the code, three managers with two data nodes and `number_of_replicas: 1` are also green with two voters for each shard (not run).
- **Cause:** cluster/src/main/java/io/cedarline/cluster/health/HealthEvaluator.java:168 counts only nodes with the role
  (`canTolerateFault(state, CLUSTER_MANAGER)`). Either report it, or state the limit by role.
- **Release 0.4.0:** has the same line (read, not run).
- Script: `health/green_with_two_managers.py`
- `VIOLATION: health was green, but after the stop of n0 it is red, and a write with a new field gets 503`
