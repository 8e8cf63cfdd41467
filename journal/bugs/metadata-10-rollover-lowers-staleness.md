# metadata-10: a `max_staleness` that a rollover lowers does not hold

Found by a model tester (fences and health).

- Promise: S2, H12, H13.
- Trigger (ordinary fault, uncommon setting): a node is cut off; `_rollover` with `settings` lowers 10m to 1s.
- Effect: the task is complete and `/_cluster/fences` is empty, but that node answers 200 without a write that is 8 s old.
- Cause: `FencePlanner.compareIndex` adds `MAX_STALENESS` only if `isRequested`, which the controller's `DecideRollover` is not; `RolloverRunner.finishShards` waits for no lease.
- Script: tasks/rollover_lowers_staleness_without_fence.py, "no fence is pending, but a search misses a write that is 8 s old".
- 2 of 2. The control passes. 0.2.0 has it too; 306153ab missed this path.

## Fix

Once all shard leaders have finished a rollover that lowers the bound, the task refreshes the index, and completes only after that.
A change of settings during the switch is compared with the longer bound of both generations.

A fence at `DecideRollover` was rejected on paper. Shards grant leases under the old bound for three more seconds, so it would miss a node that is cut
off then. It would also leave a completed task whose setting does not hold, and would need feature level 2.

`StalenessChangeTest.rolloverToALowerBoundCompletesAfterTheFormerLeases` cuts the node off before and after the switch; both failed before.

While a replica is unreachable, such a rollover stays in `switching` for up to the former bound.
