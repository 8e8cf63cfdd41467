# core-262: a running sole node accepts the fast clocks of two new nodes, and expiry deletes live documents

A model tester found it on real processes.

- **Severity:** data loss; needs two new machines with fast clocks when a cluster grows from one node to three.
- **Promise:** H8, and docs/housekeeping.md#clock-jumps ("A node starts, or joins: ... A time over 20 s beyond the last that one of them shared with a majority counts as a jump too"). The limit J1 needs nodes that reach no node with the former time. Here that node runs throughout, with a right clock.
- **Trigger:** a sole node has documents that expire tomorrow. Two nodes join with clocks two days ahead. 64 of 100 documents are deleted, and health is green.
- **Control:** a node with a right clock joins first, and then three fast ones. They are a majority too, but it is a jump, and nothing is deleted.
- **Cause:** a sole node never runs a comparison (`shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClusterClock.java:245`), so `lastAgreedOrigin` is empty and `hasEverAgreed` false however long it has run. It is therefore no witness (`ClockJumpExchange.java:249`), and `ConfirmedClock.java:125-138` treats it as starting: "the first majority overrules a clock that started slow".
- **The tester's remedy:** a sole node is its own majority. While `countClocks() == 1`, record its confirmed origin as agreed, at least if it has an index with expiry or has run for a minute (a bootstrap passes through one node).
- **d1ffc035:** has it (64 of 100).
- **Script:** `sole_node_accepts_time_of_new_nodes.py`, with `clock_support.py`.

## Fix

A process that has been the only node of a cluster with indices no longer exempts its first majority, and reports its time as agreed, so new nodes
adopt the jump. The first node of a bootstrap has no indices, and keeps the exemption.

Rejected on paper: recording the agreement in `ClusterClock`. A fast sole node with one right new peer would then resolve `now` by its own clock,
where it answers 503. A minimum running time would leave the first minute unprotected.

`ClockQuorumTest.growthOfASoleNodeIsAJumpOnlyIfTheNewClocksAreFast` failed without the fix.

## Cost

A sole node with indices and a slow clock needs `confirm_clock` after nodes with right clocks join. Right clocks need none.
