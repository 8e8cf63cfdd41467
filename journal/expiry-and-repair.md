# Expiry candidates come from the search index; the leader repairs itself

## Expiry

The first design kept an expiry order in the document store.

| Option | Problem |
|---|---|
| Keys of (time, hash, id) | Not contiguous by hash range, so a split or a copy must filter the whole index's table. |
| Keys of (hash bucket, time, id) | Shard bounds must align with buckets, and a scan seeks once per bucket. |
| Either | One more put and delete per edit that changes the date, and a backfill whenever `index.expiry.field` changes. |
| A range query on the date field | The index is stale, and may be wrong. |

The last option costs nothing on the write path. Staleness does not matter, because the query only
nominates ids: each is read again from the leader's pending state and checked against its source in the
evaluation step. A missing entry in the search index delays an expiry until repair restores it. The
expiry field must be an indexed date, which is checked when it is set.

A leader deletes 50 documents per step with a 20 ms pause, so at most 2,500 per second and shard, behind
the client writes that already wait.

## Repair

The first design let a divergent leader repair only what it agreed on, and then transfer leadership.
That rule exists because "unless it has changed since" would be judged from the leader's own, possibly
damaged, value. The leader instead records which keys its own entries have written since the capture,
which does not depend on its store. It can then fetch the majority's value from a peer and log it for
itself as for any follower. No transfer is needed, and a round does not restart under a new leader.

A difference between a replica's search index and its own store is mended by the same logged record,
which every indexer applies. A local fix would have been cheaper, but would be a second path, and
opted-in consumers would not hear of it.

Slices adapt to about 20,000 keys. Replicas first return one sum of 64-bit hashes per slice, and list
keys only if the sums differ. One hash with more than 100,000 keys (the outcomes of a very hot document)
cannot be narrowed further; a difference there is counted as unresolved.

[wrong-values.md](wrong-values.md) continues with what repair could not undo.

## A move made one wrong value the majority's

Three of 108,000 simulator seeds (36395, 78298 and 103225 at f518ca5) altered a document on a leader just before
balancing copied that leader to a new node. The copy was promoted and a healthy voter removed, so two of three
voters held the wrong value, and repair then spread it to the third. Two seeds lost a saved document that way.

| Option | Verdict |
|---|---|
| Alter documents only while placement is stable, and document the limit | Tried, and reverted: it hides a loss from damage to a single replica. |
| Run a repair task before every move | Rounds are numbered by tasks, and the controller would have to coordinate with them. |
| Let the leader compare its voters once a learner is current, and promote only after that | Chosen. What it restores reaches the learner through the log. |

The pass keeps its position in memory, and starts again under a new leader. It could overlap the copy, but a
value that went wrong between the pass and the export would slip through. It adds about the time of one repair
of the shard to each move. Promotion does not wait for it while a voter is down, since two voters cannot outvote
each other.

## A capture that closes during its inspection

Twelve verification runs logged 99 `StoreClosedException` warnings from `shard.repair.inspect`. A background thread reads the
capture, and the event loop closes it when the replica stops, or when a leader that timed out or was replaced logs the next
capture. The second cause explains the warnings without a SIGTERM; `RepairTest` reproduces both. Nobody waits for such a report, so
the read now ends with the ordinary "holds no capture". Counting references would only have finished useless work.
