# core-263: a search node that missed `confirm_clock` brings the confirmed jump back

A model tester found it on real processes.

- **Severity:** low: late expiry and yellow health until a second confirmation. **A regression of 94160648**, with right clocks and ordinary stops.
- **Promise:** H17 (health is yellow until `POST /_cluster/confirm_clock` is sent).
- **Trigger:** one data node and one search node start after a stop of an hour, which is a jump for both. The search node is stopped, and the operator confirms the clock. Later the data node restarts for some seconds, and the search node starts just before it. (If both start together, it is a race: 2 of 3 runs.) Health says "delays expiry by 3619 s", and 0 of 100 due documents expire. The delay also grows by the time for which the search node was stopped.
- **Control:** the search node runs during the confirmation.
- **Cause:** the search node keeps `time-before-jump`. `shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClockJumpExchange.java:168` now makes it a witness, and a node without peers never outvotes one (`peerCount > 0`, line 240). The search node would accept the data node's time, but only from an informed report, and the data node adopts the jump in order to become informed. By reading, several data nodes do the same after a full stop, and at the end of a rolling upgrade, when all ask at once and no confirmation has reached the search node. Health never names a search node's jump.
- **The tester's remedy:** store the time of the last confirmation, and ignore a witness whose jump was recorded before it. More simply, a search node should not report a jump that it has only restored from its file.
- **d1ffc035:** passes.
- **Script:** `search_node_revives_confirmed_jump.py`, with `clock_support.py`.

## Fix

That of [core-264](core-264-search-node-spreads-jump.md): no majority has shared a restored time in this process, so the search node does not report it.

`ClockQuorumTest.storedJumpOfASearchNodeDoesNotUndoAConfirmation` failed without the fix.

## Cost

A search node that restarts is no witness of the jump that it saw, as before 94160648.
