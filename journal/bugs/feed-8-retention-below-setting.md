# feed-8: a shard retained a fraction of `index.feed.retention_bytes`

Found by a model tester of the feed. With a setting of 6 MiB, ten bulks of 500 KB and then 1,500 single writes, `earliest`
found at most 1.1 MB.

## Causes

- `Trimmer` searched by `Segment.estimateByteCount`, which gives every entry of a segment the same size.
- It kept the larger of the setting and what consumers hold, although the documents promise their sum. After a long outage of a
  sink, no backup of that sink was recent enough.
- It kept at most the setting, so one entry larger than the setting left nothing.

## Fix

`GroupLog.measureByteCount` sums the cached entries, takes whole blocks from the block index, and reads only the two blocks at
the ends of a range. The trimmer keeps at least the setting before the first entry that a consumer holds. The snapshot window
and `retained_bytes` use the same measurement.

Offsets in memory would have avoided the reads, but their heap would grow with a backlog. That was not built.

## Tests

`HistoryTest.retentionCountsTheSizeOfEachEntry` and `retentionIsInAdditionToWhatAConsumerHolds` failed before the change, with
5 of 6 and 10 of 13 events. `LogStoreTest` checks every range of a log with uneven entries, before and after a restart.

## Cost

While a consumer lags, each replica holds up to `retention_bytes` more. A low disk still releases those bytes first. A leader
above the setting does a binary search with small file reads every 2 s, and each snapshot step visits a read thread. Neither
was timed. No format changes. A shard's own log size in its status is still the estimate, because it is computed without I/O.
