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
reader". Below 1 MiB of backlog nothing is indexed until the refresh, so of a hot document's versions
only the last is indexed. The cost is a second decode of each entry.

A leader stops evaluating while its own backlog is above 16 MiB. A follower that falls behind loses its
lease and stops serving searches; it does not slow writes.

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
