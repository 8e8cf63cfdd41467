# The control plane at 200 nodes

## Method

The simulator ran 200 nodes with four indices of 1,024 shards and three copies, with thread CPU timers around single steps. Before and after
are one run each, on a busy machine, in a heap that all nodes share, so the CPU times are high. Nothing was run on 200 machines.

| Idle cost | Before | After | Change |
|---|---|---|---|
| A step of placement | **2,690 ms, queued every 200 ms on the control loop** | 311 ms | Balancing sorted all nodes for each shard. It now sorts each row once for an index, and stops at the first node that is no improvement. |
| Its frequency | 5 a second | One in 2 s, or after a change of the state | `PacedController`, on a loop of its own. Up to 400 groups, the pace is unchanged. |
| A tick of the metadata Raft loop | 11.9 ms | 1.5 ms | Unchanged reports are not compared with the routes again. |
| A reconciliation, twice a second on every node | 5.1 ms | 0.27 ms | A node selects its own routes once for each version. |
| A health request, bytes | 9,766,000 | 60,000 | The summary, below. The first request after a node's start transfers twice the former amount. |
| Its evaluation | 128 ms | Skipped while nothing changes; not timed | |
| Heartbeats of a node, bytes a second | About 98,000, from the size of a report | 1,500 | They omit unchanged replicas. Each written shard is still sent. |

The design review had named the tick of the Raft loop. It was small. The step of placement, which nobody had timed, would have starved the metadata leader's own heartbeats.

## Health

| Option | Assessment |
|---|---|
| Answer from the heartbeats; on paper | No messages, but green for up to 3 s after a node has stopped. A rolling restart that waits for green would then stop a second node. |
| Conditional requests from each asking node; on paper | Current and small, but still N² requests if every node is asked. |
| **The leader revalidates its summary, in one round for all waiting requests** | Current. A round waits 0.1 ms for each node, so the leader sends at most 10,000 requests a second at any size. |

It took 23 ms of virtual time, which counts no CPU. While a node is silent, a round waits 300 ms for it. Load balancers use `/_ready` instead.

## Against the goals, before the changes below

| Goal | Result |
|---|---|
| An index is created in 5 s | 53 to 90 ms of virtual time. Each node also spends 29 ms to store the whole state. |
| A metadata failover in 2 s | 285 ms of virtual time, until a read succeeds |
| Under 0.1 cores for an idle node | Not shown. A real node with 61 replicas, one of three, used 0.055 cores without the JIT. Its messages share packets with two peers; at 200 nodes it would send 1,718 a second. |
| The traffic of a node at 1,000 nodes is within twice that at 48 | Measured only at 500 nodes, with three replicas each: a mean of 100 messages and 5,877 bytes a second, against 103 and 5,983 at 48. The metadata leader's own traffic still grows. At 1,000, `IdleTrafficTest` exhausted a heap of 11 GiB. |

## Idle shards

Twelve one-core nodes with 61 replicas each, which had 8 peers, used 0.093 cores each after three minutes: 0.034 in the replication transport and 0.031 in its loop.
That is one sample of 5 s. At 200 nodes, the first placement gave a node 79 peers, so hardly any messages shared a packet.

| Option | Assessment |
|---|---|
| Stop the heartbeats of idle groups, and watch nodes instead; on paper | A failover in 500 ms needs a packet every 50 ms on each pair of nodes that shares a group. That is what batched heartbeats already cost. It would save only the work for each group, and would miss a single failed replica. |
| **Fewer peers** | A node with eight peers reuses them. A failed node's leaders then go to about 11 nodes instead of 79, and fewer pairs of failures cost a majority, but each such pair costs more shards. |
| **Defer a response that repeats the last** | It leaves with the follower's own heartbeats. The leader's heartbeats and the election timeout are unchanged. |
| **Align the lease renewals of idle replicas** | Each took four to six messages of its own. |

| Mean peers at 200 nodes and four indices of 1,024 shards, in a model of the placement | |
|---|---|
| Turns alone | 78.6 |
| Prefer a peer among the nodes with the fewest replicas | 19.9 |
| Fix each node's final count first, and prefer a peer below its count | 12.8; but 26.4 with 64 indices of 64 shards |
| **Prefer a peer among the nodes below the row's mean** | 11.4; and 7.4 with those |

The second option fails because rows of 67 and 66 nodes drift against each other. Moves use only that option, so a cluster that grew by moves has more peers. That was not measured.

| Messages a second of a simulated node, with 30 shards on 3 nodes | |
|---|---|
| Before | 163 |
| Aligned renewals alone | 143 |
| Deferred responses alone | 118 |
| Both | 101 |

With all three changes and 60 replicas on each node, `IdleTrafficTest` counts 272 messages and 79 KB a second at 48 nodes, and **330 messages and 80 KB at 200, against 1,718 before**.
With three replicas on each node, the mean is 96 messages and 6,030 bytes at 1,000 nodes, and 101 and 6,195 at 48. That run had `-Xmx12g -XX:+UseStringDeduplication -XX:+UseCompactObjectHeaders`.

## The stored state

A log of deltas would need framing, recovery and compaction. A second atomic file with all changes since the first needs none, and one changed route makes it less than a fiftieth of the state.
Its effect on a rebalancing cluster was not timed.

## Placement by load

The shards of an index get equal traffic, so balancing each index already balances a large one. Write rates now count in the total, which matters for indices with fewer shards than nodes.
The weight of 500 writes a second is an estimate, and no cluster was measured with it. Searches are not reported for each shard, and do not count.

## Changes after a failover

On twelve local nodes, a change of a setting waited 3.8 s after the metadata leader was killed, although the election is quick. The new leader waits 2 s for the dead node's lease
in each publication, until it marks the node as down. Waiting only once would take about 2.4 s, but would shorten the protection of a node that was paused during the election. It was not built.

## A collapse on 200 machines

On 200 machines of one core, the first index of 1,024 shards caused 16 metadata terms within a minute, and then over seven minutes without a leader. The managers spent 53% of their CPU time
encoding responses whose callers had timed out. The simulator counts no CPU time, and had shown 90 ms. The code had these feedback loops; the rates are computed.

| Loop | Change |
|---|---|
| Each publication, heartbeat response and discovery encoded up to 1 MB again, for each node | `EncodedDelta` encodes and compresses it once. |
| A delta was repeated until it was on the node's disk, and a new leader sent unknown nodes the whole state | Heartbeats name the received version. The leader assumes that a large update arrives, and repeats it if the answer says otherwise. |
| After each failed heartbeat, a node asked all three seeds for the state | It asks one. |
| Waiting nodes sent each manager up to 5,000 probes a second, and the leader 2,000 reports | 500 and 400. |
| Encoding or applying one large entry can outlast the election timeout | The metadata group's timeouts grow up to threefold. |
| The busy leader was marked as slow, and its successor needed all reports again | Only the disk can mark a dedicated manager. |

`experiments/control-plane-local.sh 160 3072` gave three managers a core each, and let 157 nodes share 29 AMD EPYC cores without the optimising compiler. In both runs with all changes, **the first leader kept term 1**.
Two indices of 1,024 shards were acknowledged after 12 to 22 s, and green after 24 to 68 s. The third was not green when the script gave up, after 90 and 180 s in all. The machine was overloaded, with a load average of 340,
so these runs say nothing about the goals' times. The earlier build was in term 3 while its nodes still started, and the script then failed before any creation. The changes were not measured singly.

## The simulator does not show cluster-30

[An experiment](../experiments/LargeFailoverExperiment.java) kills the metadata leader of 200 simulated nodes with 4,096 shards, beside ten health requests a second. It then pauses
the other managers for 80 ms of every 100, for 10 s. All 150 answers in the 15 s after the kill were yellow, and none red. Pauses delay work but do not limit it, and the simulator counts no CPU time.
Nothing was changed. The run does show what a leader with one core has to process:

| Traffic at the leader | Volume |
|---|---|
| Revalidation for those health requests | 4,000 messages a second |
| Summaries while leaderships move | Up to 31 MB a second, against 0.3 otherwise. Each asking node gets every changed report in full. |
| Heartbeats of the idle cluster | 0.3 MB a second, but **about 10 MB every 4 to 5 s** |

The bursts coincide with the shards' indexing reports, so a periodic entry probably makes every idle replica count as changed. The 1,500 bytes a second in the first table hold only between
bursts. Removing those, and encoding a changed report once for all summaries, are the next things to try.
