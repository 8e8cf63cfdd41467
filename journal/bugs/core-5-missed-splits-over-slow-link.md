# core-5: a node that missed a reshard does not catch up over a slow link

Found by a model tester of the log, stores and replication.

- **Symptom.** Over 100 Mbit/s, the node received more than 1,000 MiB for a backlog of 100 MiB, and had not caught up after 100 s.
- **Cause.** `LateSplitter` fetched 1 MiB for every shard at once, with a timeout of 1 s. The responses were late and discarded, and the retries queued behind them.
- **Fix.** The fetches from one source run in turn. Each timeout doubles that shard's next one, up to 16 s. If a source does not answer, its waiting fetches fail too, so that another source is tried.
- **Result.** In one run of `missed_splits_over_slow_link.py`, health was green after 12.5 s and 96 MiB.
- **Cost.** One source delivers at most 1 MiB of missed entries per round trip.
- **Test.** `SplitTest.missedSplitsAreFetchedInTurnWithGrowingTimeouts`.
