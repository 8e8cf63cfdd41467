# metadata-12: green while a voter receives nothing from its shard's leader

Found by a model tester (fences and health).

- Promise: L10; docs/cluster.md (yellow if stopping one node could take a shard's majority).
- Trigger (one cut link, uncommon setting): `max_staleness` is 10m, and the link between a shard's leader and a follower is cut under writes.
- Effect: after 15 s the third node reports green without problems; the two others report red. Once the third node stops, writes get 500 and 503.
- Cause: `HealthEvaluator.hasSpareVoter` and `findProblem` ignore `follower.current()` for shards. Only `findMetadataProblem` reads it.
- Script: health/green_with_voter_cut_from_leader.py, "health was green 15 s after the cut, but after one stop writes get".
- 2 of 2. 0.2.0 has it too; 70c8de41 missed it. The control (default 5 s) is yellow and passes.

## Fix

A voter that its leader does not report as current no longer counts toward the spare voter. Every follower is in that state just after
an election, so health evaluates such a shard again for up to 2 s, as it does a red one.

`GreenToleratesAStopTest.voterThatIsCutFromItsLeaderIsYellowWhileItsSearchLeaseLasts` failed before.

Health takes up to 2 s longer while a searchable voter lags. A cut between two followers appears in no report, so only those two nodes show it.

That case needed [level 1](../retiring-level-1.md), and ended with it.
