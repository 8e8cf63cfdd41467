# metadata-9: raising `max_staleness` while a node is down leaves later changes unacknowledged

Found by a model tester (fences and health).

- Promise: H13, F10; docs/fences.md says that consumer changes and new aliases do not wait for search leases.
- Trigger (ordinary fault): one of three nodes has been down for longer than its 5 s lease; `max_staleness` is raised to 10m.
- Effect: a new alias, a pause and a new consumer each wait out their timeout and get `acknowledged: false`, although the shard has a majority and no lease exists.
- Cause: `FencePlanner.compareIndex` adds `MAX_STALENESS` for a raise too. Its refresh waits for the stopped node under the new bound. `mergeWithPending` and `FenceController.fenceIndex` make every later change of the index wait for that refresh.
- Script: feed/staleness_fence_blocks_consumer_changes.py, "the shard accepts writes, but PUT /listings/_alias/current is not acknowledged".
- 2 of 2, once 30 s after the raise (by the code it lasts 10 minutes). The control passes. 0.2.0 passes, although its raise also gets 504. By the code, 306153ab caused it.

## Fix

- Only a lowered bound is fenced. From feature level 2, the request itself refreshes only while such a fence is pending, so a raise gets 200.
- That alone would have left the same stall after a lowering. The metadata leader now completes consumer changes and new aliases as soon as
  every shard has logged their fence, while the other changes of the index await the refresh.

`StalenessChangeTest.raisedBoundWaitsForNoLease` and `loweredBoundDelaysNoConsumerOrNewAlias` failed before.

It costs the metadata command `CompleteLoggedChanges`, from feature level 2. After a raise, a refresh or an alias move still waits for an
unreachable replica under the new bound, as in 0.2.0.
