# Last findings: the core

A model tested commit 3bccdf41 on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## core-22: a UUIDv7 retry writes again once an index has an alias's name (unrepeated)
Cause: `WriteHistoryPlanner.deriveHistory` resets `keyTimeFloor` when a concrete index has the name.

## core-23: a bulk with 200 new dynamic fields on 64 or more shards times out with 500 (3 times by hand)
Cause: `MetadataMappingRegistry.compareAndSet` admits one shard's fields per round.
