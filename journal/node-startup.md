# A starting node takes its load in steps

## Problem

[At 25 million listings per node](availability-at-full-size.md), a restarted node let 2,714 requests time out, an empty one answered 503,
and after a start of all nodes searches failed for up to 100 s. The [warm-up gate](cold-nodes.md) covered only query phases.

## Method

As in that entry: six 8-core virtual machines on busy shared hosts, 50 million listings in 8 shards × 3, 3,750 edits/s and four push
consumers, and 7,500 searches/s. The build before this work saturated at about 15,000. The queue shares the generator's machine. Search answers are not checked.
The generator now also tells refused connections from timeouts, and drops its idle connections to a node that has reset one.

A node is killed at time 0, and started 2 s later. Quiet is the 30 s before. The first window holds the elections, and is left out of the p99 columns.
**A node whose port is closed counts as down**: its refused connections, which the client repeats elsewhere, are not failures.

## One node

| Option | Verdict |
|---|---|
| Open the port, and answer 503 until ready | Every such request fails at the client. Not built. |
| Open it, and close the connections of searches and writes | A write without a key then has an unknown outcome. Not built. |
| Proxy requests to warm nodes | Credentials, memory budgets and cancellation would all have to cross the transport. Not built. |
| Keep the port closed, and warm up through private connections | Chosen. It stays closed only while most other nodes are warm, so an operator always has a node. |
| JDK 25's AOT cache | Tried; see below. |

The node repeats recent searches of a peer, because invented ones would compile other branches. It uses real loopback sockets, so that
the type profiles fit. Its writes name no existing document and carry an expired key. Neither the rendering of a saved write nor HTTP's TLS is warmed.

| Build, one run each | Event | Timeouts | Worst p99 in ms: top-k, edit | Quiet | Windows beyond 2× |
|---|---|---|---|---|---|
| Before | Restart | 26 | 1,782 and 1,782 when the port opened, in the first window; 253 and 219 in the next | 51, 59 | Both |
| Closed port; leaderships wait; coordinators know cold nodes | Restart | 0 | 59, 59 | 40, 44 | 0 |
| The same | Rebuild | 0 | 148, 78 | 36, 46 | 4 of 20 |
| 64 repeated searches a round instead of 256; learners rank below slow voters | Rebuild | 0 | 78, 65 | 30, 36 | 3 of 19 |

The changes of one row were not measured alone, and the last row also has a [new search limit](search-admission.md).

- The worst window of the first rebuild was the warm-up's: it repeated all searches of a peer, a fifth more load, while a node was missing.
- In the second, each of the three misses followed the installation of a replica by one to four seconds. Warmth is per node and index, so later
  replicas took their share at once. A starting node now stays cold until it has all its replicas.
- The compiler takes 0.2 to 0.3 cores even on a warm node, so the gate's threshold of 0.25 delayed the ramp: the node was warm after 85 s. With 0.75 that took 59 to 74 s.

## All nodes

No warm node is left, so the ports open at once, 5 to 7 s after the kill. By then the generator holds 4,000 edits, and leaves further ones unsent.

| Build | Searches that succeeded at 20–30 s, and 30–40 s | Timeouts: search, edit | p99 of a failed search at 20–30 s |
|---|---|---|---|
| Cold queries get half of the threads; 64 searches may wait for views | 35%, 80% | 8,514, 1,881 | 1,094 ms |
| Instead of the 64, a limit on arrival that follows recent successes, and the new search limit | 23%, 51% | 2,294, 1,588 | 141 ms |
| The same again | 32%, 72% | 4,163, 2,720 | 2,166 ms |
| A thread for accepting connections; searches avoid long queues | 48%, 91% | 274, 0 | 134 ms |
| The same with an AOT cache | 52%, 96% | 333, 0 | 46 ms |

- The first limit came too late: 4,000 searches had entered the first two nodes before they knew that the others were starting.
- With the limit on arrival, the fastest node had 3.6 idle cores, because no node is late by the median while all are slow.
- Two nodes let even their refusals time out. I took the cause to be that the listener shared a busy I/O thread, which accepts 16 connections a round.
  **The two runs without an edit timeout were lucky**: later ones had hundreds again, mostly at one or two nodes.
- A cluster that started without load counted as warm, and searches that began 30 s later had 7,278 timeouts. The limit therefore also applies
  while a coordinator knows that every replica of a shard is cold. Two runs then had 609 and 4,046, the latter mostly at one node. In both, hardly any search succeeded for 20 s.
- That limit first hid its refusals from health, which was green for 5 s without any success.

**The AOT cache holds no method profiles here.** With `--add-modules=jdk.incubator.vector`, JDK 25 reports `disabling full module graph`, links no classes ahead,
and stores 0 bytes of `MethodTrainingData`, after a minute of training under load. The cache of 69 MB opened the ports about 1 s sooner. It is not used.
Running without the vector module was not tried.

## A race that this exposed

`LateInitialMemberTest` failed once the new messages had shifted its schedule. The last report of a killed node counts for 3 s, which is also how long a
member must be missing to count as lost. A replica that the node had yet to create could so be removed. A report that is older than 1.5 s now proves nothing.

## The final build

The port opened 15 s after each start of one node. Ratios are over quiet, and the search ratio is the worse of top-k and faceted.

| Event | Sinks | Green after | Failed at live nodes | Slowest write | Worst p99: search, edit | Windows beyond 2× |
|---|---|---|---|---|---|---|
| Restart | Delivering | 60 s | 0 | 992 ms | 1.5×, 1.2× | 0 of 5 |
| Restart | Delivering | 63 s | 0 | 900 ms | 1.2×, 1.2× | 0 of 6 |
| Rebuild | Delivering | 150 s | 0 | 740 ms | 1.9×, 1.5× | 0 of 14 |
| Rebuild | Delivering | 151 s | 0 | 857 ms | 1.7×, 3.4× | 1 of 15 |
| Restart | Draining 5 million events each | 59 s | 0 | 1.1 s | 7.8×, 7.0× | 4 of 5 |
| Restart | Down | 74 s | 0 | 816 ms | 1.5×, 1.9× | 0 of 7 |
| Restart, before the fix of health | Down | 62 s | 0 | 1.0 s | 0.8×, 0.7×, of an unusually high 82 and 91 ms | 0 of 6 |
| Restart, the same | Down | 62 s | 58 connection attempts timed out | 1.5 s | 1.1×, 1.0× | 0 of 6 |
| Rebuild | Down | 168 s | 0 | 640 ms | 2.9×, 2.2× | 6 of 16 |
| Rebuild | Down | 180 s | 0 | 1.2 s | 1.6×, 1.4× | 0 of 17 |

- The sinks were down by mistake: the queue had not started. I noticed at the reconciliation, and repeated the events.
- The slowest write always fell in the election, which this work did not change. An earlier run had 2.2 s, while no attempt at a live node took over 609 ms.
- The 58 attempts also fell in the election, at a node that answered others in 20 ms and whose kernel counted no dropped connection. The network may have lost them.
- The edit p99 of 3.4× is one stall of 740 ms, in the window in which the node became warm. Most runs have a stall of 300 to 700 ms there. Leaderships return then; I did not verify that cause.
- In the four worst of the six windows, the host withheld 1.2 to 2.5 cores from the rebuilt node, and only the requests that it coordinated were slow.

| All nodes | Searches that succeeded at 20–30 s, and 30–40 s | Timeouts: search, edit | Slowest write, with the outage |
|---|---|---|---|
| Sinks delivering | 52%, 93% | 345, 9 | 10.3 s |
| Sinks delivering | 40%, 81% | 1,014, 1,675 | 13.2 s |
| Sinks down | 51%, 96% | 483, 1,379 | 15.2 s |
| Sinks down, before the fix of health | 42%, 93% | 417, 418 | 13.2 s |

**Edits do not keep their latency after a start of all nodes.** Their p99 is seconds for the first 5 to 10 s with open ports, and about 200 ms until 40 s.
The node that starts first can win most elections, and balancing begins only after 10 s. Once, a node counted as warm 10 s after such a start; no query may have reached it for 3 s.

**All acknowledged edits of these runs reached each of the four topics exactly once**, by count and digest: 5,978,086 in one series, and 2,913,852 in the other. No node logged an error.
