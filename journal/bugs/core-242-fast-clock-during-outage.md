# core-242: with two of six nodes down, one fast clock is no longer overruled

A model tester found it on real processes.

- Severity: low to medium (two faults). It follows from the documented vote, but leads-3, leads-6 and history-5 name only a sole node or a majority.
- Promise: W6 (only keys beyond the retention get 422); docs/cluster.md#clocks.
- Trigger: two of six nodes are down, a third restarts two days ahead, and it then leads shards, here of a new index.
- Cause: `ClusterClock.hasMajority` needs four of six, and three are right. `breakTie` then keeps the starting node's own clock, although every peer that answers disputes it.
- Script: `clocks/one_fast_clock_counts_during_outage.py`
- `VIOLATION: 9 new UUIDv7 keys got 422, and 10 of 51 events are dated in the future`
- Caused by a recent fix: yes, 34e56f94, by the code.

## Fix

Until its first majority, a node uses a time that at least two nodes and half of all share, its own first. No other time can have a majority, and it is right while
fewer than half of the clocks are wrong. A node whose clock continues an [inherited](core-241-dead-nodes-stop-expiry.md) agreement keeps that clock.

| Option, on paper | Objection |
|---|---|
| Follow the peers whenever all that answer dispute the clock | The right node of [core-240](core-240-disputed-minority-expires-documents.md) would follow two fast clocks of five. |
| Use the time that a majority has reached, as expiry does | One slow clock would date a deletion too early, so that a retry could apply twice. |

The tests are `ClockVoteTest` and the script.

## Cost

If exactly half of the clocks share a wrong time and another node is down, a right node that starts dates its entries by their time, unless a running peer knows better. Expiry does not follow them.
If fewer than half of the nodes share any time, a starting node still keeps its own clock.
