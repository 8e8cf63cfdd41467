# core-290: growth from a node with a slow clock makes the right clocks a jump

A model tester found it on real processes.

- **Severity:** low: late expiry and yellow health until `confirm_clock`, with one wrong clock. **A regression of 4d74dc4e**, with the cause of core-291.
- **Promise:** H8, and docs/housekeeping.md#clock-jumps ("A node starts with a slow clock: the first majority overrules the clock, which is no jump"). The new rule for a sole node does not apply, because it has no indices.
- **Trigger:** a first node without indices is an hour behind. Two nodes with right clocks join it. All three say "delays expiry by 3600 s", and 0 of 100 due documents expire. A bootstrap of three seeds with a slow first seed passes (2 runs).
- **Control:** the first node's clock is right.
- **Cause:** `shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClusterClock.java:264-266, 298`: n1 has no vote while its first state omits it, so n0's slow time is its first "majority". The real majority is then a jump (`ConfirmedClock.java:159-161`), which the others adopt.
- **Remedy:** as for core-291: derive `hasVote` from the node's configured roles.
- **d1ffc035:** passes.
- Script: `clocks/growth_from_slow_node_delays_expiry.py`
- `VIOLATION: 0 due documents have expired, and health says ['node [n0] delays expiry by 3600 s, because its clock jumped or it was stopped for that long', 'node [n1] delays expiry by 3600 s, because its clock jumped or it was stopped for that long', 'node [n2] delays expiry by 3600 s, because its clock jumped or`
- Fix: see [core-291](core-291-joining-node-adopts-fast-clock.md). The script failed without the fix.
