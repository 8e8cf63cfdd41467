# J12: an update commits a leader's wrong value on every replica

Known from the design ([wrong-values.md](../wrong-values.md#updates)). **Fixed for updates.**

The trigger is a stored value that is wrong under a valid checksum. That entry's tests found no crash or damaged file that produces one, so it takes
a forged store, or a process that computes wrongly.

| Option, on paper | Result |
|---|---|
| Followers compare the before image when they apply an entry | The entry is committed by then, and its event is in the feed. |
| The leader confirms each value with a second replica before it evaluates | Covers a wrong store, for one more round trip and read per write. Two live replicas that differ must refuse. |

Neither covers a leader that computes wrongly, which can alter the merged document after any check. That is a Byzantine fault, which Raft does not tolerate.

## Fix

`StoredValueVerifier` compares an update's base with the sequence number, version and checksum in the leader's search index. On a mismatch the update
and the later items of its document get a 503, and `Repairer` compares that one hash on all replicas. It does not stop the replica, because the index may be the wrong one.

The first attempt used only the last view, and failed the existing test: that document was written after the view, so any value could be a later write.
The leader now also keeps the digests of up to 4,096 documents that it has changed since the view.

## Tests

Four cases of `WrongValueTest` fail without the fix, among them the former expected failure. No real process was tested with a forged store.

## Cost

Each update looks its id up in the segments, on the event loop, and each write takes one more checksum. One pair of short `bench edits` runs had 137 µs
of CPU for an edit in a bulk before, and 201 µs with this fix and that of [core-1](core-1-search-file-bit-flip.md); throughput fell from 30,590 to 15,293 a second.
Other work loaded the machine far beyond its cores during those runs, so they are only a warning. The fix was not measured alone.

## What remains

- A replacement or delete is not checked, because it is the operator's remedy for a key that repair cannot resolve. Its event has the wrong `before`.
  `replacementDoesNotContinueTheLeadersWrongVersion` is an expected failure.
- Nothing is checked while the leader has no view of its own, or if its index was built from the wrong store. A value that looks newer than the view passes
  unless its digest was kept.

## Outcome in 0.4.0

The argument was checked again, and holds for what remains. A wrong value under a valid checksum comes from a process that computed wrongly, and that process
can also alter the value after any check. A check of replacements would also remove the operator's only remedy for a key that repair cannot resolve. It is a stated limit.

## Attempt: check every write

`experiments/verify-every-write.patch` applies the check to replacements and deletes. The replacement of a wrong value is then refused. But `healthyVoterIsNotRemovedUntilARebuiltReplicaIsCompared`
fails: after the write that should settle a disputed key, the shard never shrinks. A complete fix needs a parameter by which the operator bypasses the check, which is a new form of the write
request, and costs every write a lookup on the event loop. That was not built, and the cost was not measured.
