# Search replicas

## Problem

More nodes widened every search, and more replicas all voted. [Fewer, larger nodes](search-misses.md) make a miss cheaper, but only if further copies can add capacity without slowing writes.

## Decisions

Of the rejected options, only copying segments was built, as a prototype.

| Question | Chosen | Rejected |
|---|---|---|
| What is a search replica? | A third kind of Raft member. It reuses copies, splits, leases, refreshes and repair, so it has no protocol of its own. | A learner on a node without `data`: nodes with all roles could hold none, and placement would promote it. A subscriber outside the group: it would need its own leases and splits. |
| How is it fed? | It indexes the log, which it gets once per heartbeat, so that entries share a message and an fsync. | [Copying segments](#the-log-or-segments) saves the indexing and merges. |
| Where does it go? | Partitions of adjacent shards, equal in all groups. One node replaces a failed one, so the fan-out stays. | Spreading shards as voters are: one failure would involve many nodes in each search. |
| Where is the layout kept? | In each route. A split inherits it, and the selector has it at hand. | Deriving it from the live nodes: one death would move every partition, and enlarge all nodes when they are busiest. |
| A node starts without a voter's role | It refuses to start. | Treating that as a drain would bypass the drain's checks of capacity. |

## Measurements

`experiments/search-cpu.py --workload personalised --listings 800000 --search-rate 2500 --warmup 28 --duration 6`, with 0 and 4 search replicas alternately:
16 processes with all roles on 32 AMD EPYC cores, 16 shards with one voter each, synthetic data, and 375 edits a second. All checked answers were right.

| | None: fan-out 16 | Four: fan-out 4 |
|---|---|---|
| CPU per search without the compiler, µs | 7,501; 7,171; 5,200 | 4,455; 4,014; 3,689 |
| Of which transport threads | 1,147; 1,026; 958 | 419; 498; 550 |
| Served of 2,500 a second | 1,511; 1,575; 1,985 | 2,265; 2,239; 2,119 |
| Failed requests | 2,724; 1,954; 0 | 0; 4; 82 |
| Cores with edits alone, without the compiler | 2.7; 2.5; 2.2 | 5.4; 5.3; 5.1 |

**These runs show a direction, not a figure.** The guess that 30 s would warm 16 JVMs was wrong: their compilers still took 14 to 17 cores, so the machine was saturated,
and the backlog lowered the computed rate, more so without replicas.

The cost to edits was large: 2.8 more cores for five copies instead of one, which is about half of what the searches saved. Each shard had only 23 edits a second, so the refresh of each copy probably dominates,
and the cost per edit at full size is unknown. On shared machines the gain therefore depends on the ratio of edits to searches. Twelve large machines with three voters have a fan-out of 4 without any further copy.

## The log or segments

[`ReplicaFeeding.java`](../experiments/fan-out/ReplicaFeeding.java) feeds one shard of 3 million listings to two replicas at once, with 470 edits a second and a refresh each second. Each replica is a process
on one core of a shared machine, with the real index, merge policy and query engine, and gets 400 searches a second. One indexes the edits. The other [receives](../experiments/fan-out/SegmentCopy.java)
each segment over loopback and warms it before the source publishes it, and then gets the numbers of the newly deleted documents. Their document counts were equal in every window; answers were not compared.

These are the last four windows of 30 s in one run. A large merge, left over from the load, ran in the first three on the indexing replica, and arrived in the first on the other.

| | Indexing the log | Copying segments |
|---|---|---|
| CPU per edit, µs | 851; 1,538; 1,590; 169 | 239; 37; 36; 32 |
| Bytes per edit | 338, the sources | Those, and 7,110 more, that merge included |
| From a refresh's start to the view, median ms | 91; 72; 51; 37 | 59; 51; 41; 38 |
| Search p99, ms | 25; 16; 18; 11 | 14; 6; 9; 4 |

**Segments win on CPU and tail latency, the log wins on the network, and freshness is equal.** The guess that the extra hop would cost freshness was wrong, at least on loopback.
One core exaggerates the tail latency, because searches there cannot avoid the indexing thread.

The product still indexes the log. Lucene holds no sources, so a replica needs the log and a document store either way. Outside large merges, segments save 137 µs an edit, which is 3% of an 8-core node at 1,875 edits a second.
For that, the prototype would still need commits, splits, rollovers, a store snapshot at the source's log index, and a new source after a failure. Voters merge independently, so each change of source
copies the whole shard to every group and discards its resident data. The gain grows with the edit rate and the cost of analysis, so text-heavy indices would be the reason to finish it.

## Against the goals

[`search-groups.py`](../experiments/search-groups.py) runs pinned processes, and `cedarline bench` checks the answers.

**Scaling.** Each group was one node of four cores, with a million listings, `personalised` searches and 1,000 edits a second, on 32 AMD EPYC cores. The search nodes coordinated all requests.
Each run measured four groups first, and then removed groups, so the smaller clusters were warmer.

| Groups | 1 | 2 | 4 |
|---|---|---|---|
| Searches a second; three runs with one driver thread | 8,727; 7,431; 6,530 | 13,124; 11,280; 9,825 | 14,330; 14,432; 11,617 |
| Their edit p99 without searches, ms | 10.0; 10.8; 14.9 | 9.8; 10.8; 12.2 | 12.5; 11.7; 13.3 |
| Searches a second; one run of a later build with six driver threads | 8,696 | 14,259 | 15,568 |
| Its busy cores; with edits alone | 6.8; 2.9 | 10.1; 3.2 | 20.4; 3.9 |

**The goals of 1.9 and 3.6 times were missed: two groups served 1.5 to 1.6 times the searches, and four served 1.6 to 1.9 times.** I blamed the driver's single thread, and the fourth run showed that this was wrong.
In it, a search took 0.45, 0.48 and 1.06 ms of CPU with one, two and four groups, the JIT compiler included. The cause was not found. The four groups had had only 50 s of searches, so compilation is one suspect;
overflow to cold voters is another. The next run should warm up for five minutes, measure four groups last, and profile them. Edit p99 under saturation was 29 to 33 ms with one group, and 54 to 95 ms with four, which also misses its goal.

**All search nodes killed.** In one small run on a very busy machine (100,000 listings, one search node, 200 searches and 100 edits a second), no request failed.
The slowest write took 288 ms in the 12 s after the kill, against 66 ms before, while the three voters saturated their two cores with the searches. The wiped node was green 15 s after its start.
In the simulator, which counts no CPU, five consecutive writes after such a kill take under 250 ms together.

**An empty node with 25 million listings** was not measured. Four nodes copied a million each in 25 to 32 s, their start included. A wiped voter with 25 million, which uses the same copies, took 150 s in an earlier release.

## What tests and review found

- The simulator's fifth seed left a shard without a search replica. Every unused node held a voter of it, and such nodes were never assigned. They now are, as a last choice.
- After the only voter returned with an old disk, its search replica ignored the conflicting entries, but went on renewing its lease, and so served the lost writes.
  It now accepts a ReadIndex only with an entry of the leader's term, and fails on a conflict, so that it is copied again.
- A rollover switched once the voters were ready, which would have moved all searches to them.
- `PUT _settings` did not check the feature level, because no dynamic setting had needed one.
- If the search replica was stopped while such a voter started, the voter reused a term, so both logs could hold different entries at one position. A test shows the reuse; its first version
  did not produce a wrong count. A sole voter that recovers without an answer from each search replica now raises its term by a random 32-bit number.
