# Batching edits at the production rate

## Problem

At 470 single edits/s per shard an edit cost 3.0 ms of CPU over a 48-node cluster, against 0.63 ms at saturation and a goal of
1 ms. Edits arrive 2 ms apart and a commit takes about 3, so group commit found little to group: each edit paid for about two
fsyncs and nine packets.

**The goal is missed.** An edit now costs 1.5 to 2.4 ms with its background work, where the same machines took 2.4 to 3.1.

## Method

Six 8-core virtual machines on busy shared hosts hold 50 million synthetic listings in 8 shards × 3. A seventh sends 3,750 keyed
single edits/s, open loop, and runs the queue of four push consumers. A TCP connect took 2 to 3 ms, and 5 to 8 at p99.

The hosts' speed drifted by 20% or more, and a restart costs a minute of compilation. So one temporary build switched variants
every 10 s. Merges and compactions come in bursts of up to 1.1 ms per edit in a window, so the tables give the *request path*: the
HTTP, transport, replication, log, feed and timer threads.

## Roofline

Per edit, without any wake-up or message: Lucene indexing 130 µs, RocksDB reads and inserts 135, compactions 90, and the system calls
of the client's and the coordinator's requests about 80. That is 0.45 ms before merges, which were 0.15 to 0.35. A batch adds an estimated
0.8 ms at least, of which three fsyncs are half. With the 4.7 edits that 10 ms collect, the floor of this design is thus 0.8 to 1.0 ms here.

## Each change

Each row adds to the one above. Three windows each; the generator was also busy during the last.

| Change | Request path, µs | Where, µs | Fsyncs | Packets | p50 / p99, ms |
|---|---|---|---|---|---|
| None | 2,152; 2,087; 2,174 | | 1.9 | 8.5 | 8–10 / 20–28 |
| `WriteBatcher` | 1,484; 1,438; 1,507 | Loops −310, log −160, transport −175 | 0.66 | 5.3 | 14 / 23–28 |
| Sink rounds of 30 ms, not 10 | 1,349; 1,402; 1,445 | Feed threads −115 | 0.65 | 4.9 | 14–15 / 24–31 |
| Timers on each loop's thread | 1,408; 1,440; 1,433 | Timer −32, loops +21 | 0.63 | 4.8 | 15–16 / 28–33 |
| Appends replace heartbeats | 1,404; 1,350; 1,424 | Raft transport −23 | 0.64 | 4.5 | 15 / 26–28 |
| Followers apply once per tick | 1,271; 1,343; 1,402 | Loops −60 | 0.65 | 4.6 | 14–16 / 26–30 |
| Third replica deferred (**rejected**) | 1,108; 1,242; 1,293 | Log −40, loops −38, Raft transport −34 | 0.49 | 4.3 | 14–16 / 26–34 |

- **The batch forms before the event loop.** A delay at the fsync [had failed](write-path.md#log), because it saves only the fsync.
  Here a write that joins a batch wakes no thread, and everything after it is shared without further delays.
- **Timers** show no net gain. The change stays because it removes code and a thread.
- **Heartbeats.** The first version skipped one after three *acknowledgements*. Those trail the appends by a round trip, so a distant
  follower heard nothing for that long after a burst. It now counts appends.
- **The deferred third replica** got entries only with each heartbeat, or when a batch was late
  (`experiments/deferred-third-replica.patch`). For 0.1 ms, every acknowledged write would have only two copies for up to 50 ms,
  and only one follower could win an election.

The final build, with the probe below, averaged 2,062, 2,259, 2,351 and 2,165 µs in four consecutive minutes, merges included. Its
request path was 1,470 to 1,540, of which the HTTP threads, untouched by these changes, had risen from 280 to 350. We did not find
out whether the hosts or other commits caused that. The p99 was 27 to 30 ms.

## The interval

| Interval | Request path, µs | p50, ms | p99, ms |
|---|---|---|---|
| None, and no other change | 2,105; 2,083; 2,013 | 8 | 14; 17; 16 |
| Three commit latencies, at most 10 ms (**kept**) | 1,181; 1,225; 1,204 | 13 | 23; 23; 24 |
| 10 ms | 1,122; 1,195; 1,135 | 14 | 22; 23; 22 |
| 15 ms | 1,063; 972; 1,077; 1,023 | 17 | 122 (the generator's start); 27; 28; 28 |

15 ms would save 4 of a production cluster's cores for 5 ms on every write, and latency is the tighter limit. A fixed 10 ms would
multiply the latency on hardware that commits in 0.5 ms.

## What it costs elsewhere

Without and with all five changes, alternately. The first five rows are `cedarline bench edits` with 50,000 listings and phases
of 5 s; it checked every answer and feed. Its rates left the nodes mostly idle, so the generator's machine probably limited them.

| Load | Without | With |
|---|---|---|
| Saturated single edits, µs of CPU | 948; 927; 831 | 594; 613; 596 |
| Their rate | 15,010; 15,470; 17,697 | 16,280; 17,630; 17,003 |
| Saturated bulks, µs of CPU | 266; 248; 327 | 240; 232; 246 |
| Their rate | 33,226; 33,780; 20,677 | 34,758; 34,461; 30,022 |
| Sink delivery at 3,750 single edits/s, p99 in ms | 49; 31; 24 | 55; 56; 50 |
| Beside 5,000 searches/s: edit p99 in ms | 68; 71; 61; 87 | 65; 65; 51; 53 |
| Search p99 in ms | 78; 87; 75; 100 | 68; 71; 53; 56 |
| Request path, with the searches' transport, µs | 2,640; 2,631; 2,747; 2,642 | 2,244; 2,206; 2,207; 2,257 |

Busy nodes batch more by themselves, so the gain beside searches is half as large. Open-loop bulks reached the sink within 76 to 175 ms
at p99 without, and 49 to 139 with. A first run with the changes, at 21,000 bulk edits/s, fell 10 s behind while the nodes were
idle; that rate was not run again.

**Closed-loop clients lose.** Any delay lowers the rate of clients that await each response:

| Clients | Shards | Writes/s without | With |
|---|---|---|---|
| 1 | 1 | 85; 96; 88 | 95; 102; 99 |
| 4 | 1 | 326; 385; 409 | 299; 270; 316 |
| 8 | 8 | 624; 742; 802 | 587; 587; 689 |
| 32 | 8 | 2,678; 3,142; 3,376 | 2,164; 2,073; 2,412 |
| 64 | 1 document | 5,271; 6,166; 5,753 | 5,064; 5,577; 5,367 |

One shard cannot tell them from open-loop traffic by rate, concurrency or arrival pattern: 32 clients over 8 shards look random. So
`ThroughputProbe` tries both, on all shards at once, and keeps batching unless the rate is a quarter higher without. By arithmetic it
gives up a twentieth of the gain. In virtual time, four clients with 2 ms commits keep over 90% of their rate with it, and a third without.

**Its benefit was not shown on real machines** until [later](edit-background.md#the-throughput-probe). Three nodes on one machine were meant to give fast commits, but a write took 5 ms. Sixteen
clients over 8 shards made 2,882, 2,784 and 2,602 writes/s without batching; 2,605, 2,449 and 2,222 with it; and 2,729, 2,297 and 2,392
with the probe, whose threshold that loss does not reach. The table above was not repeated with the probe.

## Failover

With the final build at 3,750 edits/s through two surviving coordinators, the slowest write took 477, 580, 356 and 609 ms when a node was
frozen, and 609 and 455 ms when one was killed. No request failed, and a sink held exactly the 527,556 acknowledged edits, by count and digest.

An earlier run sent requests to the frozen nodes too, which hid the elections. Its two kills took 433 ms without batching and 1,042 with it,
the latter 20 s after another node's kill and cold restart. Its reconciliation was void, because the topic was read while edits continued.

## Not built

The profile is now flat. Shares are of all CPU but merges and the compiler, and bound each gain.

| Candidate | Share | Note |
|---|---|---|
| Remaining wake-ups | 16% | About ten places; none exceeds 2% on the waking side. |
| Direct I/O for the write-ahead log | 6% | A probe took 139 µs per write, not 194 to 218: 2% in all. |
| One log entry per batch | 2% | All encoding, decoding and folding of entries. |
| Rarer checks of the store's load | 1.4% | |
| A filter on the memtable | 1.2% | |
| No transport thread for a local leader | 0.6% | An eighth of that with 48 nodes. |
| Fewer request timers | 0.4% | |
| Coalescing writes per destination | | With 48 nodes, a pair exchanges 13 edits a second. |
| Reads and parsing off the loop | | It adds hand-offs. Even during the load, a loop used at most a quarter of a core on average. |

Two leads remain. With one HTTP thread, one transport thread and one loop per node, the request path was 1,225 to 1,360 µs, against
about 1,520 minutes earlier; but searches and loads need those threads. And merges cost more than indexing does.
