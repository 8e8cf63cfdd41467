# core-261: a search node votes for its own clock, and a by-query task deletes live documents

A model tester found it on real processes.

- **Severity:** data loss with two fast clocks, of which one has no vote, and an even number of voting nodes.
- **Promise:** docs/by-query.md (`now` is the time on which a majority agrees), docs/cluster.md#clocks (a majority is one of the data and cluster manager nodes), W27, and the new sentence "A node with only the `search` role ... has no vote".
- **Trigger:** two data nodes and a search node. The clocks of the search node and of one data node step two days ahead. `_delete_by_query` with `expires < now` through the search node deletes 100 of 100 documents of tomorrow. By reading, the same holds for two of four voting nodes.
- **Control:** the same request through the *fast data node* deletes nothing.
- **Cause:** `shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClusterClock.java:344-354` always counts the local clock, and `isMajority` (271) adds it to the total, also if `listNodes()` omits this node. The search node sees 2 of 3, where the voting clocks are 1 of 2.
- **The tester's remedy:** if the local node is not in `listNodes()`, leave it out of `streamOrigins`, `isMajority`, `computeReachedOrigin` and `findInitialOrigin`.
- **d1ffc035:** has it (100 of 100).
- **Script:** `search_node_votes_for_own_clock.py`, with `clock_support.py`.

## Fix

A comparison counts the local clock only if the node is among the voters, in the votes, the total and the reached time. The local clock remains
the first candidate. A test case with a backward step beside a sole node passed without the fix, because a tie keeps the former time, and was dropped.

`ClockQuorumTest.clockOfASearchNodeHasNoVote` failed without the fix.

## Cost

A search node follows a sole data node's clock, also a wrong one. Beside two voters, it needs both for its first majority, as they do.
