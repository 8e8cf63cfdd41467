# core-241: expiry stops under green health once half of the known nodes are dead

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: medium (a silent, permanent stall; no wrong clock is needed).
- Promise: H8 ("deletes each expired document"); L10 in spirit. docs/cluster.md#clocks advises removing such nodes, but health does not.
- Trigger: three of six nodes die one at a time, and their replicas are rebuilt; the others then restart in turn. By the code, replacing three nodes under new names does the same.
- Cause: `listNodesLiveFirst` counts dead nodes without replicas, and `adoptJumps` now needs a majority of them to answer, so `findConfirmedMillis` stays empty.
  Health has no problem for an uninformed node. By-query requests with `now` get 503.
- Script: `clocks/replaced_nodes_stop_expiry.py`
- `VIOLATION: 20 of 20 documents that expired in 2000 exist; a delete by query with now gets 503; health is green with the problems []`
- Caused by a recent fix: yes, 34e56f94.
- That fix stays, because the bug that it removed deleted live documents.
