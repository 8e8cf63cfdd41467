# core-264: one search node's corrected clock delays the expiry of all data nodes

A model tester found it on real processes.

- **Severity:** low: late expiry and yellow health until `confirm_clock`. **A regression of 94160648.** It extends core-222 to nodes without a vote; the README's row does not say so.
- **Promise:** H8 (expired documents are deleted), and "A node with only the `search` role ... has no vote" (docs/housekeeping.md#clock-jumps).
- **Trigger 1:** after a full stop, a search node starts first, an hour behind, and is corrected. Three data nodes with right clocks then start, and all say "delays expiry by 3600 s".
- **Trigger 2, without an outage:** a search node of this build joins a sole data node of 0.4.0, an hour behind, and is corrected. Health is green. The upgrade of the data node then delays expiry by 3600 s.
- **Controls:** the search node's clock is right.
- **Cause:** `shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClockJumpExchange.java:168` asks search nodes, and `showsJump` (249) accepts any `hasJump`, also one whose earlier time no other clock ever shared. `isOutvoted` (237) needs informed voters, and none is informed before it has adopted the jump. In trigger 2, the search node cannot clear its jump while a node runs 0.4.0, and health names only data nodes.
- **The tester's remedy:** a search node reports a jump only if the time before it was agreed in this process. That also ends core-263, whose jump is restored from a file.
- **d1ffc035:** passes both.
- **Scripts:** `search_node_spreads_corrected_clock.py` and `search_node_jump_spreads_after_upgrade.py`, with `clock_support.py`.

## Fix

A node without a vote reports a jump only if this process saw a majority at the time before it. `ConfirmedClock` keeps that origin, because
`ClusterClock.isAgreed` forgets it once the restarted data nodes agree on the new time. In trigger 2, the data node now also overrules the search
node ([core-261](core-261-search-node-counts-own-clock.md)).

Rejected: not asking search nodes at all, which deletes live documents in `jumpThatOnlyASearchNodeSawNeedsAConfirmation`'s case.

`ClockQuorumTest.correctionOfASlowSearchNodeCausesNoJump` failed without the fix.

## Cost

A search node that has met no majority since its start is no witness, as before 94160648.
