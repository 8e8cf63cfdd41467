# A replica is the fold of its log, filtered by its range

## Problem

A split may hold writes for 250 ms, and a crash can strike between any two of its steps. A shard has
three durable parts that move at different speeds: the log (synced at every write), the document store
(flushed every 30 s) and the Lucene index (committed every 30 s). The first design said that a split
"turns the parent into two groups" and that the parent's files stay until both children are durable. It
did not say what recovery does when the log has forked and the other two parts have not.

## Options

1. **Flush the store and commit Lucene inside the split.** Recovery is trivial. But the store is one
   RocksDB per node, so the flush writes every shard's memtable, and a Lucene commit syncs every new
   segment. Neither time is bounded by anything near 250 ms. Rejected without building it.
2. **Keep the parent as a sealed group until both children have checkpointed,** and replay the split
   from it after a crash. It needs a third replica state, and a rule for a child that splits again while
   its parent is still sealed.
3. **Let each child recover alone.** A child's log begins with the parent's retained log, which covers
   everything above the flushed store state and the Lucene commit. So a child can start from its nearest
   ancestor's state at any earlier index, and replay the ancestor's entries through its own range.

## Choice

Option 3. Only the log fork has to be durable. The live split and crash recovery are the same code:
the child takes the ancestor's state record, narrows it, and applies the following entries.

It needs one property: narrowing commutes with the fold. Two pieces of state broke it in the first
sketch.

- Repair counts were inherited by both children, so a task would have reported them twice. They now
  belong to the descendant that holds the lowest hash of the shard that logged them, like markers.
- Progress of the `copy` jobs was "the first job in the list". A child drops a job as soon as it passes
  the end of its own range, so an ancestor's later progress record would have advanced the *next* job
  and skipped copies. Jobs now have an id.

A first version stored "sealed at index k" in the parent's state, so that a restarted parent would fork
again. It is simpler for the parent never to apply the split entry at all: after a crash it meets the
entry again, and each child applies it like any other. The split marker is thereby delivered by a child.

## Shard identity

A shard is named by its index and hash range. Shards never merge, so a range is never reused, ancestry
is containment, and no id has to be allocated through the metadata group. The price is that a shard's
number in `_cat/shards` is its position by range, which changes when a lower shard splits.

## Commands are declarative

"Create consumer" and "delete consumer" as separate entries need tombstones, or a delayed create pins
the history for ever. Shards instead log the whole consumer set with a version, and likewise the index
definition. A late or repeated command is a no-op, which the leader detects by folding it over its
pending state, so it logs nothing.

## No index from sequence numbers to log positions

Every entry names its first sequence number, so the log is searched by bisection, and the ends of the
last 64 pages are remembered. A consumer that reads on from its last page needs no search. A separate
index would have to be rebuilt, forked, trimmed and copied along with the log.
