# core-291: a joining node takes the first node's clock for a majority's, and a by-query task deletes live documents

A model tester found it on real processes.

- **Severity:** data loss with ONE wrong clock, when a cluster grows from one node to two. **A regression of 4d74dc4e.**
- **Promise:** docs/by-query.md (`now` is the time on which a majority agrees, and otherwise a 503), docs/cluster.md#clocks (only a node with the `search` role alone omits its own clock), W27.
- **Trigger:** a sole node's clock jumps two days ahead. A data node with a right clock joins. It logs "stored times follow theirs", and keeps the fast time for as long as the two clocks tie. `_delete_by_query` with `expires < now` through the node with the *right* clock deletes 100 of 100 documents of tomorrow.
- **Control:** the second node joins before the jump. Nothing is deleted.
- **Cause:** `shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClusterClock.java:264-266`: `hasVote()` is also false for a data node whose first cluster state does not list it yet. The state listener (`ClusterNode.java:353`) compares at once, with `voterCount` 1 (line 298), so n0 alone is a majority, and `hasEverAgreed` and `lastAgreedOrigin` are set (342-345). Once the node is a member, `breakTie` (403) keeps that time because a peer has it, and `readAgreedMillis` (134) accepts it.
- **Remedy:** derive `hasVote` from the node's configured roles, not from the state. A data or manager node then counts itself, as before this commit.
- **d1ffc035:** passes (503, nothing deleted).
- Script: `clocks/joining_node_adopts_fast_clock.py`
- `VIOLATION: 100 of 100 documents of tomorrow are deleted`
- Fix: a node has a vote by its configured roles, not by its first cluster state. Cost: [core-294](core-294-tied-node.md), which needs two wrong clocks, was hidden by this bug. The script failed without the fix.
