# history-9: one cut link stalls a rollover and a third of the gets

Found by a model tester of request histories. **Open.**

## Cause

Requests, heartbeats and Raft messages go only directly to their target. A leader that hears one follower stays the leader, although the other cannot reach it.

## Failed attempt

[experiments/forward-around-cut-link.patch](../experiments/forward-around-cut-link.patch) sends leader calls, heartbeats, publications, placement actions and health requests through a third node,
while a direct ping fails and a forwarded one succeeds. On real processes, all gets then succeeded. The rollover was still at 2 of 6 shards after 80 s, and a reshard stalled in the simulator.

The forwarded heartbeats keep the node live, so tasks wait for its replicas, and those that follow a leader across the cut link never catch up. Without the patch, that node counts as down and is
skipped, so by the code the patch would stall tasks that complete today. It was not applied.

| Rejected on paper | Why |
|---|---|
| Forward Raft messages too | The receiver would not have admitted the sender's process, on which the argument of [operations-2](operations-2-copied-disk.md) rests. |

Left to try: add a transfer of each affected leadership to the third node, and keep the balancer from moving it back.

## Test

`one_cut_link_stalls_tasks_and_requests.py` is an expected failure.
