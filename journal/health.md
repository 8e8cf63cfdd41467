# Health that follows what clients get

## Problem

Health was one sample of each replica's role. That was wrong in both directions.

| Seen | Cause |
|---|---|
| Green for three minutes in which no search succeeded, at full size | Every replica had a current view. The nodes were overloaded, which no role shows. |
| Green while a leader could not apply | It kept its leadership. Only its view's expiry, 5 s later, made the shard yellow. |
| Yellow with no searchable replica | Red meant only "no leader". |
| Red in 16 of 1,125 answers during a reshard from 8 to 32 | A child has no leader for a moment. |
| Red once after a machine was replaced | By reading the transport: an idle connection to the old machine fails at its next use, and that counted as an unreachable node. |
| The console showed its own dead node as up | It kept the last answer, and took 35 s to notice a paused node. |

## Outages

| Option | Outcome |
|---|---|
| Health sends a probe write and search | A cheap probe can pass while real searches are shed, and every poll would log an entry in every shard. |
| Thresholds on CPU, queues or resident memory | Each covers one cause. |
| Count HTTP errors | They have no index, so one index's outage would make all red. |
| **Count the outcomes of real searches by index, and watch the applied index** | Chosen. It costs a map lookup and an increment per search. |

A client must not turn health red by its own mistakes. So invalid searches do not count, and timeouts and disconnects count only
after 1 s. Disconnects cannot be left out altogether: in an outage, clients with short timeouts produce nothing else.

The thresholds (10 failures in 5 s; 10% and 90%) are judgement, not measurement. At three times saturation, perfect shedding fails two
thirds of the searches, and that should be yellow. The window is short because a rolling restart waits for green.

A stall is the same applied index, below the commit index, in five samples 500 ms apart. Asking the store whether it is overloaded
would have missed a leader whose own log does not sync. Samples are counted, so a paused process does not resume as stalled.
For a leader, the end of its log takes the place of the commit index. The first version missed that: followers whose disks stall
still answer heartbeats and match the commit index, so the shard was green while no write committed.

## Transitions

| Option | Outcome |
|---|---|
| Report an election as yellow | One that never ends stays yellow, and `wait_for_status=yellow` returns before writes work. |
| Exempt indices with a running reshard | Hides the outage above. |
| Repeat the whole poll until nothing is red | With many shards, another may be splitting each time. |
| **Ask again for up to 2 s, for the red shards only** | Chosen. A shard is red if it was red in every poll. |

A group that has lost its majority, or whose leader is stalled, is reported at once. The same reshard now gave 572 green answers,
3 yellow and no red; the slowest took 113 ms, against 14 ms before. Both are single runs of an empty index on a busy shared machine.
A report request whose connection is lost is repeated within its timeout; a refused connection is not. The metadata leader's
probe of the nodes had the same fault, and now shares that code.

## Not covered

- Searches that are refused before their index is resolved, by the HTTP server or the limit on concurrent searches.
- The stale connection is tested with an injected reset. No machine was replaced, and the full-size run was not repeated.

## Yellow without a cause

At full size, several yellow answers had an empty `problems`. It was no race: a yellow shard had a text only for a full disk, so
every missing or unready replica went unexplained. One function now returns why a replica is not started, and a replica is started
exactly if it returns nothing. The state and its explanation therefore cannot differ. `HealthTest` polls every 5 ms through a
restart and a rebuild.
