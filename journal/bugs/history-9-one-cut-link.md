# history-9: one cut link stalls a rollover and a third of the gets

Found by a model tester of request histories. With the link between the metadata leader and another node cut, a rollover stayed at 4 of 6
shards for 80 s, and 20 of 60 gets failed at its ends.

## Cause

Requests, heartbeats and Raft messages went only directly to their target. A leader that hears one follower stays the leader, although the other cannot reach it.

## Fix

The transport restores the link, so no layer above it changes. After a failed connection, `PeerLink` probes the peer through a random
connected node, and then directly. If only the first probe is answered, all lanes use a byte tunnel through that node. TLS and the
handshake run inside it, so the two ends admit each other as before, and Raft messages can cross it too.

The direct probe comes last because a paused peer that resumes between the probes would otherwise get a tunnel.

## Failed attempt

[experiments/forward-around-cut-link.patch](../../experiments/forward-around-cut-link.patch) sends leader calls, heartbeats, publications, placement actions and health requests through a third node,
while a direct ping fails and a forwarded one succeeds. On real processes, all gets then succeeded. The rollover was still at 2 of 6 shards after 80 s, and a reshard stalled in the simulator.

The forwarded heartbeats keep the node live, so tasks wait for its replicas, and those that follow a leader across the cut link never catch up. Without the patch, that node counts as down and is
skipped, so by the code the patch would stall tasks that complete today. It was not applied.

| Rejected on paper | Why |
|---|---|
| Forward Raft messages too | The receiver would not have admitted the sender's process, on which the argument of [operations-2](operations-2-copied-disk.md) rests. |
| Move each affected leadership to the third node | That node would lead everything, and a coordinator without a replica still could not reach a leader across the link. |

## Test

`TunnelTest`, `MutualTlsTest.tunnelAuthenticatesItsEnds` and `one_cut_link_stalls_tasks_and_requests.py`. The simulated network has no
tunnels, so the simulator still checks safety under cut links.

## Cost and limits

- A new frame kind, sent from feature level 2.
- While a node is down, each node that sends to it opens one more connection a second, for the probe.
- The intermediary carries the link's traffic, and health is yellow.
- If packets are dropped, requests across the link wait about 6 s for the tunnel.
