# core-40: searches fail during a reshard to hundreds of shards for each node

Found by a model tester of the core, on real processes.

- **Symptom.** While a small index is resharded from 256 to 1,024 shards, its searches get 503, and so do those of another index.
- **Cause.** In thread dumps, the children's opening occupies the `INDEXING` pool, so views exceed `index.search.max_staleness`.
  For each child, `IndexCatalog.openExisting` lists every search index of the node twice, under a lock that excludes all commits, and
  `deleteUnusedIndices` compares every index with every shard.
- **Failed attempt.** A lookup by shard id in `IndexCatalog.isNeeded` removed the quadratic comparison. On one node of a busy machine,
  4 searches still failed, against 1 and at least 6 in two runs without it. It was discarded.
- **Rejected on paper.** Counting unsearchable children against the split limit of `ReshardRunner`: a few that stay unsearchable would stop the reshard.
- **Fix.** None. `LuceneSearchIndexStore.list` probably has to stop reading every directory.
- **Test.** `tasks/reshard_to_many_shards_fails_searches.py` is expected to fail; `--nodes 1 --cores 4` shows it too.

**Later.** A child now reads only the directories of the indices that overlap it (`listOverlapping`), and only its ancestor is considered for deletion. The
reproduction then passed in both of two runs of a70a6bbd, on three nodes and 8 cores, and is no longer expected to fail. In the first, the reshard took 80 s, and all 1,365 searches succeeded.
The earlier build was not run beside it, so a less busy machine may have helped.
