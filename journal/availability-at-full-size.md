# Availability at 25 million listings per node

## The question

At 25 million listings per node, the release `8370ec2` stopped all searches for three minutes in a reshard, and writes to
healthy shards for 29 s in a rebuild (on 48 machines, so those figures are no direct baseline). This entry checks the changes that
followed: [shared segments](shared-segments.md), [a store per replica](store-per-replica.md), [warm-up](cold-nodes.md),
[pacing](background-pacing.md) and shedding at the coordinator. The goals are:

1. Through a split, a repair, a rollover, a restart and a rebuild, with searches at half of saturation, no request to a live
   node fails, no write waits over 1 s, and search and edit p99 stay within twice their quiet values in every 10 s window
   without an election.
2. At three times saturation, successful searches stay above 90% of their maximum, and latency is normal 5 s after the load drops.

**Every event missed the first goal in at least one window**, the repair only narrowly. None of them caused an outage. The worst misses are a restarted
node that delays its own requests during 15 s, and a rollover's switch, which sheds a quarter of the searches for 12 s. The second goal was met by the last build, and missed by the two before it.

## Method

- Six 8-core virtual machines with 32 GiB on busy shared hosts; `-Xmx14g -XX:+AlwaysPreTouch`, default settings, no TLS, no expiry.
  The slowest needs about 1.7 times the CPU time of the fastest per query phase. The kernel and the network's tunnels take about
  1.2 cores of each, so the slower machines are 80% busy at half of saturation.
- 50 million synthetic listings in 8 shards × 3, loaded in 545 s by `b668109`. Four push consumers deliver to one queue on a 2-core machine.
- A separate 8-core machine sends 3,750 keyed single edits/s throughout, and the searches: open loop, Poisson arrivals, to random nodes.
  Latency counts from the scheduled time, in buckets of 5%. An attempt times out after 3 s, and the client then avoids that node for 3 s. A search
  without a response is tried up to three times; a 429 or 503 fails it. An edit is retried until it has a definite answer.
- The generator is not `cedarline bench`, and **does not check search answers**. Health was polled once a second.
- Windows start at the event. Every event ran once, and overload once per build. No run is left out. Between builds all nodes were
  restarted on the same data. The stores held only the outcomes of the load and of this run, not those of a day at peak.

| Build | Shards | Saturation | Searches/s | Quiet for | Quiet p50 / p99 in ms: top-k | Faceted | Edit |
|---|---|---|---|---|---|---|---|
| `4d9a3b9` | 8 | 12,000/s | 6,000 | 120 s | 18 / 71 | 22 / 87 | 23 / 82 |
| `6824fd0` | 8 | 15,000/s | 7,500 | 80 s | 14 / 56 | 16 / 68 | 23 / 61 |
| `6b01d9e` | 16 | 12,000/s | 6,000 | 70 s | 10 / 34 | 12 / 44 | 17 / 40 |

Saturation is the rate of successes when more is offered. **The first estimate was too low**: it was taken while the load's merges
still ran and successes were rising from 10,000 to 14,000/s; six minutes later that build served 17,000/s. The restart and the rebuild
therefore ran at only 35 to 50% of saturation. That quiet p99 is generous too, as it later fell to about 50 ms. Both errors favour the product.

The generator was not the bottleneck. In the measured windows of the five events its machine was at most 67% busy, and a request started at most 3.5 ms late (p99 of any window).
Two more machines sent the overload; there the delay was at most 7 ms, and no request was left unsent. The exception is the restart of all nodes, below.

## Events

Ratios are over the quiet p99 of the same build. The window of a kill holds an election, and is left out of the three p99 columns.

| Event | Build | Took | Failed at live nodes | Slowest write | Worst top-k p99 | Worst edit p99 | Windows beyond 2× | Health |
|---|---|---|---|---|---|---|---|---|
| Kill and restart | `4d9a3b9` | Green after 14 s; warm after 155 s | 2,651 search and 63 edit attempts timed out; their retries succeeded | 3.2 s | 3,200 ms, 45× | 1,206 ms, 15× | 3 of 15 | Yellow for 14 s, then green through half of the stall |
| Wipe and rebuild | `4d9a3b9` | 217 s | 54 searches got 429; one search and one edit attempt got 503 | 777 ms | 266 ms, 3.7× | 230 ms, 2.8× | 3 of 21 | Yellow throughout |
| Reshard from 8 to 16, first four splits | `6824fd0` | 37% after 393 s | 3,792 searches got 429 | 501 ms | 945 ms, 17× | 148 ms, 2.4× | 1 of 39 | Green; yellow in two polls |
| Repair | `6b01d9e` | 276 s | 0 | 163 ms | 71 ms, 2.1× | 71 ms, 1.8× | 1 of 28 | Green |
| Rollover, its start | `6b01d9e` | 19% after 148 s | 0 | 501 ms | 155 ms, 4.6× | 219 ms, 5.5× | 5 of 14 | Green |
| Rollover, the minute around its switch | `6b01d9e` | 580 s in all, 385 s of them without searches | 19,157 searches got 429 | 477 ms | 1,094 ms, 32× | 208 ms, 5.2× | 6 of 6 | Yellow for 12 s |

### Restart: a cold coordinator

The killed node led the metadata group and was started again 2 s later. The election cost a slowest write of 1.0 s (the bucket from 992 to 1,042 ms).
The larger miss came when the node returned. Times are from the opening of its HTTP port, 7 s after the kill:

| Seconds | What happened |
|---|---|
| 2 to 6 | It got a sixth of all requests at once, and held them: they timed out after 3 s, and none got 429. No attempt at another node timed out. |
| 7 | Health turned green. |
| 10 and 12 | The placement controller gave it two leaderships. |
| 9 to 15 | Clients returned to it. Writes took up to 1.8 s, and searches 3.2 s. |
| 32 | Windows were within twice quiet again. |

It had 0.2 idle cores: indexing the replayed log took 1.1, the C2 compiler 1.0 to 1.9, HTTP 1.0 to 1.4 (0.5 when warm), and search threads 1.0.
The warm-up gate worked as designed, and admitted about one query phase a second. **It covers neither coordination nor leadership.**

### Rebuild

The old stall is gone: no write waited over 477 ms after the election, through all four installs. Three windows missed.

- The empty node served HTTP 0.5 s before it had joined, and answered two requests with 503. In the next window both p99s about tripled. The JIT
  compilers have 56% of a profile of its first 20 s (which has a cost of its own), so this is the cold coordinator again, without a replay.
- One to two seconds after the second install, 54 searches got `the search queue is full: 1000 requests wait`. The new node's declines rose from
  2,300 to 3,100 a second, and a peer's query phases from 3,000 to 4,950. A likely cause, not verified: coordinators route to the new replica
  at once, and each decline becomes additional, smaller query phases on the two nodes that also serve the copies.
- One window had an edit p99 of 171 ms, from a single stall of 393 ms. Its cause is unknown.

### Reshard

Two shards split at once. All failures fell in the next five seconds, and came from two of the six coordinators. Resident bytes stayed at 3.3 to 3.4 GB,
and no query phase fell back or was declined, so the old cause is gone. A profile of the slowest node shows ordinary searches, RocksDB's compaction (11%)
and the compilers (7%). The guess is that a short stall lowered those coordinators' limits, which then recovered slowly. The third and fourth splits, one
at a time, stayed within the goal, as did all clean-up (top-k p99 48 to 95 ms).

**The measurement may have worsened that miss**: the profiler was attached to the slowest node, one of those two coordinators, within a second of the
first splits, and was off in the later ones. On one node, [the first split](shared-segments.md) also had a p99 of 501 ms, but no failure.

The price is time. The slowest node's clean-up got 0.38 cores, and the task stayed at 12% for over four minutes while three nodes had nothing to merge. At that
pace it needs about 18 minutes. Searches were therefore stopped at 37%; with edits alone the rest took 263 s.

### Repair

Only the first window missed, by one histogram bucket. It took 0.5 to 0.8 cores per node. It found no differing key, after the kill, the
rebuild, the reshard and two restarts of all nodes.

### Rollover

The mappings were unchanged. Five consecutive windows of the first minute missed. **They coincide with the host taking 1.6 to 3.4 cores from one node** (steal time),
so this run cannot attribute them to the rollover. The next minute's top-k p99 was 59 to 65 ms, just within twice quiet. Indexing got 0.9 to 2.2 cores per node.

To reach the switch in the time available, searches were stopped from 19% to 89%. Edit p99 was 56 to 78 ms in the first 100 s of that. When they resumed, 45 s before the
switch, about 13,000 were shed within 10 s. That step from no load is the measurement's doing, so the table starts after it. The rest is the rollover's:

- Before the switch, resident bytes stayed at 5.3 GB on every node, up from 3.4, and query phases cost about 1.5 times as much. Top-k p99 was 75 to 87 ms.
- **For 12 s after the switch, 27% of the searches got 429.** On the slowest node a query phase took 1,900 µs instead of 750. None was declined as cold, and none fell back.
  All replicas switch together, so no warm one is left. Half a minute later, loading resident values still had 12% of that node's profile.
- The pause may have made the switch worse, as the new generation was built without recent searches. That was not tested.

Usable disk space fell from 12.3 GB per node to about 6.4, and returned after the switch.

## Overload

Edits continued at 3,750/s, and none failed. Every failed search got 429, and health was yellow.

| Build | Offered | Successes/s per 10 s window, in thousands | Worst over best | Normal after | Edit p99 | Slowest write |
|---|---|---|---|---|---|---|
| `4d9a3b9` | 36,000/s: 3× the estimate, but 2.1× the best window | 14.0, 16.3, 17.3, 16.5, 17.5, 17.2 | 80%: missed | 2 s | 128–171 ms | 412 ms |
| `6824fd0` | 54,000/s: 3.6× | 14.4, 13.4, 15.5, 15.1 | 87%: missed | 3 s | 189–241 ms | 609 ms |
| `6b01d9e` | 45,000/s: 3.75× | 11.8, 12.3, 12.2, 12.8 | 92%: met | 2 s | 116–128 ms | 279 ms |

`6b01d9e` lowers the limit by the typical wait, once per round trip, in answer to the first run. It also had 16 shards, so **these runs cannot tell whether
that change or the shard count lowered saturation from 15,000 to 12,000/s**. In all three runs:

- Edit p99 rose to between 1.6 and 4 times its quiet value, and a sampled edit needed up to 7 to 9 s to be found, partly because the polling searches were shed too.
- Shedding was uneven. In the last run, coordinators refused from 2,200 to 7,000 of their 7,500 searches a second.
- Over 1% of the refusals came only after about 1 s.

Single seconds of the last run range from 5,700 to 18,000 successes, so the limit still oscillates.

## All nodes cold

Cold replicas should serve what they can and shed the rest at once. They do not. Health was red, then yellow, in each case.

| Build | Load | Result |
|---|---|---|
| `4d9a3b9` | 2,000, then 5,000 searches/s, from 90 s after the restart | No search succeeded for 11 s, 3% in the next 10 s, and all after 51 s. About 900 attempts timed out. The slowest write took 1.7 s. |
| `6824fd0` | 6,000/s through the restart | 2, 11, 27 and 89% succeeded in the windows from 20 s after the stop, and all after 60 s. Retries saturated the generator for 20 s. |
| `6b01d9e` | 3,000/s from 10 s after the ports opened; 7,500/s 40 s later | Searches were shed until 100 s after the stop. **Writes sent 20 to 30 s after the stop waited up to 18 s**, and over 20,000 edit attempts got no response after the ports had opened. |

While all nodes were down, the generator reached its limit of requests in flight, and left 35,000 edits unsent.

## The feed

**All 11,716,565 acknowledged edits reached each of the four topics exactly once**, through all of the above. The counts match, as do the digests over event id, document id,
idempotency key and version. Each document's versions are consecutive, and no event has another origin. No edit was left without a definite answer. The topics were read from the
start while the run went on, and their first part was deleted once read. No node logged an error.

[A later entry](paced-tasks-on-three-nodes.md) repeats the tasks and the overload, after changes.

## What to try next

None of these was built then; [node-startup.md](node-startup.md) continues with the first three.

1. Refuse requests at once, or keep the HTTP port closed, until the node has joined and replayed its log. Then admit them gradually. Health should be yellow until then.
2. Return leaderships to a restarted node only when it is warm.
3. Let coordinators know which replicas are cold, so that a decline costs no additional query phase.
4. Repeat the first split with the new search limit, and compare the two limits at one shard count.
5. Find out what a new generation lacks at its switch, and load it without evicting what the old one uses.
6. Name the cause of every yellow: the first yellow answer after each kill, and one in the split, had an empty `problems`.
