# core-242: with two of six nodes down, one fast clock is no longer overruled

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: low to medium (two faults). It follows from the documented vote, but leads-3, leads-6 and history-5 name only a sole node or a majority.
- Promise: W6 (only keys beyond the retention get 422); docs/cluster.md#clocks.
- Trigger: two of six nodes are down, a third restarts two days ahead, and it then leads shards, here of a new index.
- Cause: `ClusterClock.hasMajority` needs four of six, and three are right. `breakTie` then keeps the starting node's own clock, although every peer that answers disputes it.
- Script: `clocks/one_fast_clock_counts_during_outage.py`
- `VIOLATION: 9 new UUIDv7 keys got 422, and 10 of 51 events are dated in the future`
- Caused by a recent fix: yes, 34e56f94, by the code.
- That fix stays, because the bug that it removed deleted live documents.
