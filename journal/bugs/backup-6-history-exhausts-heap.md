# backup-6: a backup exhausts the heap of its nodes

Found by a model tester of backup and restore.

The fix of operations-10 caused it. The coordinator collected each of 64 shards' copies of 38 definitions before it merged them: about 425 MB.

It now asks one shard at a time and merges each answer, so it holds two copies. That costs one round trip for each shard, in sequence.
The tests are `RestoreTest.mappingHistoriesAreRequestedFromOneShardAtATime` and `backup_history_exhausts_heap.py`.
