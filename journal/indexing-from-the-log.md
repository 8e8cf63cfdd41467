# The indexer reads the log by itself

## Problem

Applying an entry to RocksDB takes microseconds; a Lucene flush takes tens of milliseconds or more, and
must not delay heartbeats. Yet a search view must pair a reader with a store snapshot at the same log
index, and Lucene's commit can be behind or ahead of the store's after a crash.

## Options

1. **Apply both on one worker thread per shard.** Pairing is trivial, but each refresh delays the store,
   and with it gets and the release of the leader's pending values.
2. **Queue changes from apply to an indexer.** The queue must be bounded, so a slow indexer stops apply.
   Recovery needs a second path, for entries that only Lucene lacks; a rollover needs a third, to hold
   changes for minutes while the new generation is built; and a split has to divide the queue.
3. **Give the indexer only a target log index.** It reads committed entries like a feed consumer does.

## Choice

Option 3. There is no queue, and recovery, splits, copies and rollover all catch up in the same way. The
event loop takes the store snapshot at its applied index and asks for "index up to here, then open a
reader". Below 1 MiB of backlog ([now 4](write-path.md)) nothing is indexed until the refresh, so of a hot document's versions
only the last is indexed. The cost is a second decode of each entry.

A leader stops evaluating while its own backlog is above 16 MiB. A follower that falls behind loses its
lease and stops serving searches; it does not slow writes. That limit failed on long texts, and was [replaced](write-admission.md).

## Details that were wrong at first

- **Replay under the latest mappings is not the same as the first pass.** With `dynamic: false`, a
  document can hold a field that is mapped later. A replica that replayed after the mapping change would
  index it, and the others would not. Each Lucene commit now stores the definition in force, and the
  indexer follows definition changes in the log. A rebuild from the store cannot know the old mappings,
  so it can still make such a field searchable earlier than on other replicas.
- **Serving the parent's view "until both children have one"** breaks `refresh=true`: the lower child can
  confirm a refresh while the parent's view still answers for its range. The parent's view is now handed
  to each child separately, and each replaces it alone.
- **A refresh must be logged.** With `refresh_interval: -1`, a replica that was cut off during `_refresh`
  would come back, renew its lease and serve the old view for ever.
- **An idle view pins the node's whole store,** because a RocksDB snapshot is not per shard. An unchanged
  view is replaced every 30 s.

## Tried and dropped: keeping fresh segments in memory

With 64 shards × 3 replicas on one 8-core machine, loading was slow, and the indexing threads spent 24 s in
the kernel for 43 s of user time. The guess was that each refresh's small files and their memory mappings
were the cause, so the index directory was wrapped in Lucene's `NRTCachingDirectory`.

`cedarline bench edits --shards 64 --listings 100000 --edit-rate 2000`, three alternating runs on one machine:

| | Busy cores at 2,000 edits/s | µs per edit, single | µs per edit, bulk | Memory, GiB |
|---|---|---|---|---|
| Files | 5.43, 5.74, 5.35 | 3,409, 2,838, 2,869 | 672, 755, 531 | 4.5, 3.9, 5.3 |
| In memory | 6.49, 5.29, 5.99 | 2,987, 2,321, 3,009 | 764, 632, 746 | 8.4, 7.5, 9.0 |

No gain beyond the noise, and nearly twice the memory. The change was three lines, and is not kept. The fixed
cost of a refresh (about 28 ms of CPU per replica and second here, everything included) lies elsewhere, and has
not been profiled. It matters with many small shards per node, not with the four of a production node.
