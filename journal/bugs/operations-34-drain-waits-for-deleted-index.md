# operations-34: a drain waited for a deleted index without a reason

Found by a model tester of the operator's tools, on real processes.

## Symptom

A dead node held the only replica of a shard, and the drain's status advised deleting the index. After that, the drain still waited, but had
no `problem`.

## Cause

The replicas of a deleted index stay until its fence is complete. `DrainStatus` knew only the leaderless shards of existing indices.

## Fix

The status names the pending deletion, and the request that overrides its fence.

## Test

`DrainTest.drainOfADeadNodeReportsAPendingDeletion` fails without the fix. `tasks/drain_waits_for_deleted_index.py` is the first case.

## Cost and limits

An ordinary deletion during a drain shows the same text for a moment.
