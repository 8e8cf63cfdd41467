# Checks that could not fail

A model's review of 0.4.0 found checks that no fault of the product could break, and five tests that had been eased.
Each check below was tried on a planted bug, in a temporary build.

## Searches in the simulator

**Problem.** The clients dropped every error of a search, and the final check read each replica's Lucene index directly. A cluster that answered
every search with 503, or that never used a maintained result, passed.

**Change.** A read may fail only with 429, 503 or 504. After healing, each node must answer a search within 10 s, and its hits go into the checked
history. A seed with repeated searches must get a maintained result.

| Planted bug | Caught by `PROGRESS_AFTER_HEALING` |
|---|---|
| One node answers every search with 503 | 6 of 6 seeds |
| The result cache never returns a maintained result | 2 of 20 seeds; one seed in eight has repeated searches |

## Writes without a majority

**Problem.** `P5_NO_WRITES_WITHOUT_MAJORITY` covered only periods in which every link was cut. No replica then reaches another, so a leader that
counted a search replica or a learner passed.

| Option | Result |
|---|---|
| Record an outage for each shard without a majority | Not built. A split leaves a majority on one side, so the shard has no outage while its former leader acknowledges on the other. |
| Read the voters' logs at the acknowledgement | Not built. A disk fault or a split between the commit and the response removes the evidence. |
| Check the coordinator's paths (`MajorityCheck`) | Chosen. A new write must not be saved through a node from which a majority of the voters has been down or cut off since the request began. |

The check accepts any membership that a reachable replica had at the start or the end of the request. It skips seeds with a duplicate node.
The action `voter-partition` leaves a leader with only its search replicas, which random splits seldom do.

| Planted bug | Result |
|---|---|
| The leader counts search replicas towards its quorum | No write was acknowledged wrongly. Stale reads or feed cursors failed 1 of 60 seeds, and 7 of 70 with `voter-partition`. |
| The same, and search replicas get uncommitted entries | `P5_NO_WRITES_WITHOUT_MAJORITY` in 11 of 24 seeds |

**Wrong guess.** The first row seemed to show that the new check was dead. But search replicas get only committed entries, so counting them cannot commit one.

**A deposed leader's membership.** A leader counts a membership from its append, so the check also accepts the last one in a log. It took that from any reachable replica, also from a
deposed leader that never commits it. It now reads only the logs that end in the highest term among the reachable ones. If that term began after the write's commit, its election took place
during the request, and so had a reachable majority itself. Asking which replica led during the request was rejected on paper, because a deposed leader can still report that it leads.

Seeds 1 to 300 pass in all three variants, and 301 to 1,300 in the main one. That is weak evidence, because only two seeds of an earlier run of 3,000 needed an appended membership. With a planted leader that commits by its own disk alone, the check fails 7 of 20 seeds with search replicas. No planted bug was found
that only the tighter form catches. An applied membership is still accepted from any reachable replica, however old.

## Paths that no seed reached

**Problem.** Every seed formed at the newest level, with one timeout and few searches, and nothing reported which paths the seeds missed.

**Change.** Fifty further seeds vary those, and the run fails if a listed path is never reached. The other seeds keep their draws, so their schedules are unchanged.

| Path | Seeds of 100 that reached it |
|---|---|
| Mixed releases; the level raised under load | 46; 44 |
| A maintained hit; a patch; an invalidation; a reset | 57; 56; 38; 16 |
| A hedged search; a failed sink; a write with a 429 | 53; 59; 14 |
| A forwarded search | 0, which failed the run as intended. It needs 12 nodes with three replicas, so it is a known gap and not in the list. |

| Failed attempt | Why |
|---|---|
| Forming at level 2 | The index was never created; its settings belong to level 3. |
| A budget of 4 KiB for writes | The same option sizes the budget of gets and the result cache. A bulk never fitted, the final get was refused, and no result was cached. |

No invariant failed in the 100 seeds of the final set-up. The admission window and the compression of cluster states still have constant thresholds that no seed reaches.

## Promises that `verify` did not exercise

A run with 0 checks of `MAJORITY` printed `PASSED`. Its last line now names each such promise. The exit code stays 0, because a run with `--url`
can never exercise `MAJORITY`, and a run with chosen `--faults` need not.

## Eased tests

| Test | Now | What the stricter test found |
|---|---|---|
| `VerifyIT` omitted the faults of search nodes | A third run has two search nodes and those faults. | Nothing |
| 30 seeds with search replicas | 100 again | Nothing |
| The simulator's pull reader shortened its pauses during a slow snapshot | Reverted | Nothing in seeds 1 to 3,000 |
| `SearchCluster` ran for 20 ms before each of its tests | Only the four tests that need recovered epochs wait. search-20 has its own expected failure. | [search-25](bugs/search-25-cancelled-search-stalls-equal-searches.md) |
| Three checked histories sent `adopt` after every restore | One sends it only for cursors of later leaders. In the other two, a fault can elect a leader for any cursor, so they are unchanged, and `restore_without_election_needs_no_decision.py` fails on a needless refusal. | Nothing |

search-20 stays open. Ending the recovery with a majority's answers would remove its second, but the silent node can be the only one that has the epochs,
and pages would then repeat hits.
