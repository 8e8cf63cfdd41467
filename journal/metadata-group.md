# The metadata leader evaluates, and the log holds deltas

## Problem

Every node needs the cluster state, but only three or five can vote. Shards must keep working when those
are gone. Commands are retried through leader changes, and "delete index" applied twice destroys the index
that somebody created in between. An empty disk must never form a second cluster.

## What the log holds

| Option | Problem |
|---|---|
| Commands, applied by every voter | Every command must be deterministic for ever, across versions, although placement depends on liveness and validation on Lucene. The other nodes need deltas anyway, so there are two formats. |
| Whole states | Simple, but a task's progress would rewrite every route in the log once a second. |
| Deltas, computed by the leader | Only one entry can be in flight. |

Deltas won without a measurement. The log entry, the message to nodes, the snapshot and the local file are
one format, since a whole state is the delta from the empty one. Commands that arrive while an entry is in
flight share the next. Creating a 64-shard index on four nodes, including its elections, took 0.54 s on a
machine with a load average near 200.

Each command logs a receipt, rejections too. Otherwise a deposed leader could reject from stale state, and a
delayed first attempt could succeed after its retry got a 400. Receipts are bounded, so a command names the
state version at which it began, and gets a 504 if receipts from after that version have been dropped.

Validating mappings builds analyzers, which must not run on the loop that sends Raft heartbeats. The
receiving node validates, and the leader only compares versions.

The first test of receipts could not fail. It dropped the answer to a deletion, created the index again, and
killed the leader. With receipts disabled it still passed: the filter had dropped the creation's answer too,
so both commands were repeated, in order. It now drops only the deletion's answer, and fails without receipts.

## Bootstrap

| Option | Problem |
|---|---|
| A flag or a list of initial voters in the configuration | A supervisor restarts a wiped node with the same flag. |
| A token in the data directory, written by an init command | Safe, but needs a step on each voter's machine. |
| A request that records the voters' disk ids | Chosen. |

The metadata group then starts exactly as a shard does: a route names its initial members' disks. The cluster
UUID is a hash of those disk ids, so concurrent bootstraps agree.

A test that sent the bootstrap to a node that was not a seed hung: the state sat on that node, and nodes ask
only seeds. The bootstrap now hands the state to the seeds.

## "Any node sees an acknowledged change"

The first version published to live nodes before acknowledging, and asked the leader again before any 404. That
covers creation. It does not cover a name that still resolves, to the wrong thing: a node that was paused or
down during an alias swap wrote to the old index until its next heartbeat.

Asking the leader on every request would put it on the data path. Refusing requests without a lease would stop
the cluster with the metadata group. So the lease is for an *attempt*: a node that has not tried to reach the
leader for 2 s tries before it resolves a name, and carries on if that fails. The leader waits the same 2 s for
a live node that does not confirm. The remaining hole is a node that reaches the shards but not the metadata
leader; closing it contradicts the requirement to run without metadata.

The regression test still failed for a paused node after the first fix. A heartbeat that was open during the
pause timed out on resumption, and that failure renewed the lease. An attempt that took 2 s or more now counts
for nothing.

## Health

Heartbeats would give the leader a cheap health view, but it is up to 3 s old after a crash, and absent exactly
when the metadata group is what is stuck. Each request therefore asks all nodes.

A test waited for green, killed one node, and lost the metadata majority for good. Green covered only shards,
while one metadata voter was still suspect at commit index 0, waiting for a copy. An operator's rolling restart
would have done the same. A reachable metadata voter that lags now makes the status yellow.

## Placement

With nodes taking shards in turns in each row, all rows group the shards alike: at 64 shards on 48 nodes, a
node shared its four shards with 2 others. Starting turn k of row r at node r·k gives 8, the maximum.
