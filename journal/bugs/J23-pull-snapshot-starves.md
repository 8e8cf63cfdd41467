# J23: a pull consumer's snapshot did not finish on a busy shard

The simulator first showed it; see [feed-start.md](../feed-start.md). A model tester of recorded histories showed it on real processes, in `pull_snapshot_starves.py`.

- **Cause.** The window counted all unacknowledged log. If clients wrote a window between a read and its commit, the window was full again at each commit.
- **Fix.** `SnapshotWindow` counts only the scan's own copies. A new leader counts all log that is unacknowledged at its start, so elections do not widen the window.
- **Test.** `ConsumerStartTest.clientWritesDoNotFillTheWindowOfASnapshot`. The five simulator seeds of the earlier build were not traced.
- **Cost.** A consumer that lags behind client writes can hold one window of copies in addition.
