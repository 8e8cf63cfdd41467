# The cluster simulator

## Problem

Each module had its own fault tests, against stand-ins for its neighbours. The promises depend on what happens between modules: a retry across a split, a refresh during a move, a copy while a sink is down. Real processes reach such interleavings too rarely, and cannot replay them.

## Choices

| Question | Options | Choice |
|---|---|---|
| How to check linearizability | A general search over orders; or take the order from a feed | An audit consumer with all origins and before images gives each document's states. A model of the write API checks each step, and one greedy pass places every response in real time. The feed is not trusted: it must also match what clients were told. |
| Which faults a seed gets | All at once; or a random subset | A subset, each at its own rate. We expected that with all of them few operations would finish, and did not measure it. |
| When faults strike | At random; or at chosen steps | Both. A fork or the installation of a copy lasts milliseconds, so half the seeds also inject faults just after a replica's range or membership changes. |
| Search | Lucene in every seed; or on demand | An in-memory index that builds a Lucene segment only when searched, in a quarter of the seeds. |
| Regression tests | Pinned seeds; or scripted tests | Scripted. Any change to the code changes what a seed does. |

A seed costs about 0.5 s of CPU (2,000 seeds in 974 s, compilation included, on a heavily loaded 32-core machine). A profile was flat: JSON codecs took about 10% and the scheduler 6%, so we did not optimise. Two JVMs gave equal trace hashes for seeds 1 to 120.

## Bugs found

None lost, doubled, reordered or leaked an event. Three gave a stale search result, one a wrong error, and two a stall.

| Invariant, and how often | Cause | Fix and test |
|---|---|---|
| `P1_SAVED_WRITES_BECOME_SEARCHABLE`, 2 of 200 seeds | A ReadIndex without a refresh extended the lease of a view that lacked applied writes. The real bound was `max_staleness` plus `refresh_interval`. | With an interval of at most half the bound, only refreshes renew the lease. `StaleReplicaTest` |
| `P5_NO_SKIPPED_EVENTS`, 2 of 500 | A deposed leader answered a valid `_commit` with 400, because the cursor was beyond its own log. | It confirms with ReadIndex before it refuses. `StaleReplicaTest` |
| `P1_SAVED_WRITES_BECOME_SEARCHABLE`, 14 of 10,000 | A refresh asked only current members. A replica that had just been removed is not told, and served its old view. We traced four of the seeds; the failure did not recur in the next 10,900. | If the membership may have changed within the staleness bound, every node confirms. `RefreshTest` |
| `P1_SAVED_WRITES_BECOME_SEARCHABLE`, 1 of 32,000 | A refresh skipped a rollover's generation that had no view yet. That view was being opened from an older snapshot, and served after the switch. | A refresh also waits for a view that is being opened. `StaleReplicaTest` |
| `PROGRESS_AFTER_HEALING`, 1 of 32,000; more often once some seeds had 700 documents | At a low copy rate, one throttled 1 MiB chunk took longer than the 5 s request timeout, so the copy never finished. | Chunks shrink to one second's share of the rate. `CopyTest` |
| `PROGRESS_AFTER_HEALING`, 3 of 32,000 | A node was down when an index was created. The first membership change erased the initial members from the route, so it never created its replica. A reboot of another member then stalled a shard that had lost no disk. At first sight it looked like the designed stall after a lost disk. | The route keeps its initial members while any of them is a voter. `LateInitialMemberTest` |

For the removed replica we also considered tracking former members on the leader. A leader that has restarted, or has applied two changes in one batch, cannot know them. Asking every node costs more, but only for five seconds after a change. It still misses a node that joined, served and left while the coordinator's metadata stood still.

False alarms are listed in [test-changes.md](test-changes.md), with two more here: a start that fails on a full disk after the stores have opened is documented behaviour, and a rebuild marker can precede the audit consumer.

## Planted bugs

One temporary patch at a time, with seeds in order from 1, at commit 404ac46 (the last three at d27554c).

| Planted bug | First seed | Invariant |
|---|---|---|
| The write-ahead log acknowledges without fsync | 2 | `NO_UNEXPECTED_ERRORS` |
| A follower acknowledges before fsync | 48 | `PROGRESS_AFTER_HEALING` |
| The leader commits without a majority | 3 | `P1_SAVED_WRITES_SURVIVE` |
| An old disk is not suspect | 9 | `P2_EXACTLY_ONCE` |
| The children of a suspect are not suspect | 387 | `P5_NO_SKIPPED_EVENTS` |
| Outcomes are lost at a split | 1 | `P2_EXACTLY_ONCE` |
| A forgotten key is accepted again | 11 | `P2_EXACTLY_ONCE` |
| 503 after an attempt that may have committed | 2 | `P2_EXACTLY_ONCE` |
| A retry of a pending write is answered before the commit | 23 | `READS_ARE_LINEARIZABLE` |
| Evaluation ignores pending writes | 1 | `P5_NO_SKIPPED_EVENTS` |
| A get skips ReadIndex | 9 | `READS_ARE_LINEARIZABLE` |
| A reshard copy is tagged as a client write | 1 | `P3_NO_HOUSEKEEPING_LEAKS` |
| The origin filter passes expiry | 1 | `P3_NO_HOUSEKEEPING_LEAKS` |
| The sink does not compare cursors | 1 | `P2_EXACTLY_ONCE` |
| A child delivers its sibling's events | 1 | `P2_EXACTLY_ONCE` |
| A pull cursor skips the rest of a page | 1 | `P5_NO_SKIPPED_EVENTS` |
| Trimming ignores consumers | 1 | `P5_NO_SKIPPED_EVENTS` |
| Trimming ignores the store's flush | 13 | `NO_UNEXPECTED_ERRORS` |
| Expiry does not check the document again | 4 | `EVENTS_MATCH_OPERATIONS` |
| Repair keeps an extra document | 69 | `REPLICAS_CONVERGE` |
| A lease is extended without a refresh | 306 | `P1_SAVED_WRITES_BECOME_SEARCHABLE` |
| A split drops unfinished copy jobs | not in 1,600 | none |
| A 404 or 409 is not logged under its key | 1 | `P2_EXACTLY_ONCE` |
| A copy job stops after one page | 19 | `OPTED_IN_EVENTS_ARE_COMPLETE` |
| A pull page is in reverse order | 1 | `P4_COMMIT_ORDER` |

A run reports the first invariant that fails, which is not always the nearest. In an earlier round the leader without a majority failed `P5_NO_WRITES_WITHOUT_MAJORITY` at seed 4.

What the misses taught us:

- **Both bugs about suspects survived 400 seeds of the first version.** A random rollback almost never hits writes that only two replicas hold while the other holder then dies. `recent-rollback` arranges that, and gives the figures above.
- **Dropping copy jobs at a split** went unnoticed. As far as we can tell it has no effect through the API, because a reshard splits no shard that reports unfinished copies. Looking into it showed that with at most 48 documents every job finished in one page. One seed in twenty now has 700.

## Runs

| Commit | Seeds | Failures |
|---|---|---|
| cf8e413 | 2,001 to 12,000 | 17: 14 stale searches after a refresh, 3 false alarms |
| 404ac46 | 1,501 to about 12,440 | 1 false alarm |
| a1b993c | 10,001 to 42,000 | 8: 5 from the last three bugs above, 1 false alarm, 2 full-disk errors |
| d27554c | 1 to 1,500 | 0 |
| f518ca5 | 1 to 108,000 | 7: 3 from [a move that spread a wrong value](expiry-and-repair.md), and the 4 stalls below |
| 71282f5 | 1 to 108,000 | The same 4 stalls; no safety invariant failed |
| 18243ef | 1 to 3,000 | 0, with the [stricter checks](test-changes.md#the-four-gaps-closed) |
| 7966334 | 200,001 to 206,000 | 1: a start on a full disk |
| 5cef638 | 1 to 48,300 and 50,401 to 100,800 | [5](verification.md#simulator-failures) |

When the bug "repair keeps an extra document" was planted again shortly before 71282f5, seeds 1 to 300 missed it. `RepairTest` and `HousekeepingIT` cover that case; the simulator now has [a direct check](test-changes.md#the-four-gaps-closed).

## Two stalls of the suspect rule

Four seeds fail `PROGRESS_AFTER_HEALING` at f518ca5. Neither the product nor the simulator was changed for them at the time; [suspect-stalls.md](suspect-stalls.md) has the later fixes.

| Seeds | Symptom | Cause |
|---|---|---|
| 35183, 78792 | A new shard never gets its definition | A wiped disk and a suspect voter stall the metadata group until the override. Only then do the nodes create the replicas of a new index, which is placed on the wiped disk and on two restarted nodes. Both start suspect and wait for the third. The simulated operator overrides only once, before they exist. |
| 65219, 103129 | A write does not finish | One replica is `COPYING` after an interrupted install, and both peers are suspect. It needs a copy up to index 94 (137 in seed 103129), but the peers have applied 35 and 77 (131 and 134), and apply no more without a leader. The election waits for the `COPYING` replica, which does not answer. The simulated operator does not override, because no voter is lost. |

The second stall is a liveness defect: all three nodes run, and none of them can proceed.

**Wrong guess.** The trace of 65219 names only one source, so we suspected that the peer whose message arrives first is the source of every attempt. Skipping an outdated source for 3 seconds showed that the copies of both peers end too early. That change was reverted.

**Check.** In a temporary build, the operator trusted every node with a suspect replica, twice, 10 seconds apart. All four seeds then passed every invariant. That operator also trusts rolled-back disks, so it is not in the simulator.

**Not tried.** A `COPYING` replica could answer the suspects from its stored term, vote and minimum index, or a copy could include entries after the applied index. Both change the safety argument for suspects.

## Out of heap on 32 cores

One run of the 3,000 seeds ran out of its 2 GB heap. The suspect, not confirmed by a heap dump, is the table of
recent misses in `ResidentCache`, 2 MB for every start of a simulated node. The table is now 16 times smaller, and
the simulator has 6 GB. Neither change has been run at that size yet.
