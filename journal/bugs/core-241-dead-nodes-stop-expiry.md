# core-241: expiry stops under green health once half of the known nodes are dead

A model tester found it on real processes.

- Severity: medium (a silent, permanent stall; no wrong clock is needed).
- Promise: H8 ("deletes each expired document"); L10 in spirit. docs/cluster.md#clocks advises removing such nodes, but health does not.
- Trigger: three of six nodes die one at a time, and their replicas are rebuilt; the others then restart in turn. By the code, replacing three nodes under new names does the same.
- Cause: `listNodesLiveFirst` counts dead nodes without replicas, and `adoptJumps` now needs a majority of them to answer, so `findConfirmedMillis` stays empty.
  Health has no problem for an uninformed node. By-query requests with `now` get 503.
- Script: `clocks/replaced_nodes_stop_expiry.py`
- `VIOLATION: 20 of 20 documents that expired in 2000 exist; a delete by query with now gets 503; health is green with the problems []`
- Caused by a recent fix: yes, 34e56f94.

## Fix

A node that starts takes over the agreed time of a running peer, which has continued it by its monotonic clock. That is as safe as the peer's own expiry,
and the existing `Report` has all that it needs. By-query requests with `now` use it too. If no peer has such a time, health is yellow and names `DELETE /_nodes/{node}`.

| Option | Verdict |
|---|---|
| Do not count dead nodes without replicas | On paper: it brings back [core-240](core-240-disputed-minority-expires-documents.md) for an index of one shard, whose two fast voters would be a majority. |
| Take over the time, but still wait 5 s for further peers | Built. Restarts 2 s apart left no informed node, and the time was lost. |
| Take it over at once (chosen) | The peer has already asked a majority. |

The tests are the two in `ClockQuorumTest` with a dead half, and `ClockVoteTest`.

## Cost

With half of the known nodes dead, expiry still stops once all others were stopped together, or restart while a node of 0.4.0 is known. Removing the dead nodes resumes it.
Those nodes have the same inputs as a fast half whose correct peers are down.
