# metadata-11: with aliases, `load` and `backup` still fail without a metadata majority

Found by a model tester (fences and health).

- Promise: O2, R8.
- Trigger: no metadata majority; the index's shards are available. (a) `load --index ALIAS`. (b) `backup --index NAME`, where NAME shares an alias with an unavailable index.
- Effect: (a) exits with 1, although writes through the alias succeed. (b) retries a 503 and writes no backup.
- Cause: (a) `TargetIndex.isWriteIndex` sends `GET /_alias/NAME`, which selects all indices; `GET /NAME/_alias` would need only a shard. (b) `AliasBackup.readMembers` needs a shard of every other member.
- Script: commands/aliases_make_commands_need_metadata_majority.py, "load exited with 1 ... /_alias/current returned 503 ...; backup did not finish".
- 2 of 2. The control passes. 0.2.0 passes: a regression that 306153ab and 0cca345c fixed only in part.

## Fix

- `load` requests `/NAME/_alias`.
- `backup` reads the other members with `local=true`, between two confirmed reads of its own indices. A change of an alias fences all its members, so
  that confirmation covers them. Two successive reads must agree, because the client may have failed over to a stale node for one.

Letting any one member confirm `GET /_alias/NAME` was rejected on paper: the deletion of a member is acknowledged without the fences of the others,
so the API could list a deleted index. In a backup, such a member only makes the restore set `is_write_index: false`.

The test is `MetadataOutageIT`. Its first version loaded an unmapped field, which does need the metadata group, and so failed with the fix too.
A backup of named indices sends twice as many requests for aliases.
