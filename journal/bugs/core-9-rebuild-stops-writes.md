# core-9: a rebuild took its target below the threshold for writes

Found by a model tester (core).

## Symptom

After a node was lost, a copy of 150 MiB left its target 449 MiB, and all shards there refused writes.

## Cause

A copy could use all usable space.

## Fix

The copy of a new member must leave the 512 MiB that writes need, which is also checked at each chunk. Existing voters and the metadata
group are exempt, because a majority may depend on them.

## Test

`CopyTest.newMemberLeavesTheSpaceThatWritesNeed`.

## Cost and limits

The shard stays without its third replica, and health yellow, until a node has room.
