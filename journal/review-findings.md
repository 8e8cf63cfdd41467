# Review of the data path

A model that had not written the code read `shard`, `feed`, `queue`, the routing, index and task
packages of `cluster`, and the fork and copy code of `replication`. It looked for what the simulator
cannot see: threads, the real stores, large documents and unusual settings. Unless an entry says
otherwise, its test failed before the fix.

## Defects

| Defect | Cause | Fix | Test |
|---|---|---|---|
| Repair deleted a live document on all replicas | One search index held the document under a wrong hash. The audit reported its true key, which lay outside the slice. No replica lists such a key, which counted as a majority for "absent". | A wrong hash is damage, and the index is rebuilt. | `RepairTest.documentUnderAWrongHash…` |
| An accepted document was not searchable and never expired | Writes parse text and indexing parses bytes. Jackson's name limit counts characters in one and bytes in the other: 20,000 CJK characters passed, then failed. | Stored documents are read with limits that cover all that requests admit. | `ExpiryTest.documentWithAFieldName…` |
| After one update, a document could not be updated again | A decimal of 999 digits with `e9` is rewritten with a four-digit exponent, beyond the limit of 1,000 digits. Expiry parses on the event loop, where that exception stops the node. | The same. | `ExpiryTest.documentThatAnUpdateRewrites…` |
| Expiry could log 200 MB in one entry | A step took 50 documents of up to 4 MiB, and parsed them in one turn of the loop. | A step also ends at 512 KiB. | `ExpiryTest.largeDocumentsExpire…` |
| Searches stayed stale for up to 15 minutes after a settings change | With `max_staleness` at `1h` and no refresh, the next confirmation was a quarter of that away, and nothing read the new settings before it. | The delay is at most 1.25 s. | `ViewTest.shorterRefreshInterval…` |
| A `max_staleness` below the 50 ms between confirmations was accepted | Leases lapsed between renewals, so searches failed. | The minimum is 200 ms. | `ViewTest.lowestAcceptedStalenessBound…` |
| A replica that was deleted while it applied a split leaked its view, snapshot and search index | The split had passed them to the children, and the deletion removed only the parent's entries. | Deletion removes the whole range. | `ViewTest.replicaThatIsDeleted…` |
| Repair could stop the searches of a large shard | The checksum pass over the whole search index was a step of the indexer, on all replicas at once, so no view was renewed meanwhile. A pass longer than the 30 s request was repeated for ever. | It reads the view on a background thread, once per round. | Found by reading: the simulator's disk takes no time. |
| 70 documents kept 529 MiB of heap for ever | Jackson caches up to 12,000 names across parsers, and a name could have 50,000 characters. The heap after a full collection went from 7 to 536 MiB, with 80 distinct long names per document. | Names have at most 1,024 characters, like mapped paths. | `JsonTest`, written after the measurement |
| A crash during the build of a search index could leak its files | Only committed indices are listed, so nothing deleted the directory if the rollover was aborted or the replica removed meanwhile. The in-memory store has no uncommitted files. | A start deletes directories without a commit. | `LuceneSearchIndexStoreTest.startRemoves…` |
| Split and deleted replicas stayed on the heap for six hours | The sweepers' timers held them, with their logs. After reshards and index deletions, a real node with 24 shards held 79 state machines. | Closing a scope cancels its timers. | `SplitTest.parentIsUnreachable…` |

## A false alarm in the simulator

One of 3,000 seeds reported that the audit feed lacked a rebuild marker with sequence number 0. The marker
was logged before the audit consumer was created with `start: now`, and a later consumer with `earliest`
received it, as it should. The audit consumer now starts at `earliest`; no check changed. That seed passes
on the commit on which it failed.

## Checks that found nothing

- 1.9 million random documents against every field type and a range of date formats raised no exception
  other than a 400. Any other would stop the leader, and then each node that the retry reaches.
- Three real nodes took bulks with odd ids and documents of up to 3.9 MB, during reshards from 3 to 24
  shards, a rollover, continuous repair, expiry, a `kill -9`, and deletions of other indices in the middle
  of their tasks. A push and a pull consumer each received exactly the 5,537 acknowledged writes, and every
  pushed `before` and `copy` matched the preceding event. No reader or search index with data was left.
- The lease ages that let a refresh skip a replica hold through elections, splits and removals. Counting a
  membership's age from its append is safe only because a leader cannot remove itself, and stops granting
  reads to a removed member at the append.
- Wrong guess: an unpaired surrogate in a field name would pass validation and then block the queue's
  parser. Both of Jackson's parsers refuse it.

## Suspected at first, and shown later

The review could not show these. Each test below failed before its fix.

| Defect | Cause | Fix | Test |
|---|---|---|---|
| A cut-off replica served an old view after an acknowledged refresh | The refresh waited for the coordinator's `max_staleness`. After a change from 30 s to 1 s the replica still held a 30 s lease. The reverse failed too, which nobody had suspected: a coordinator with outdated settings waited 5 s after the bound was raised to 30 s. | The leader names the bound, from its log. The shard's state keeps a lowered bound until its logged age shows that those leases have ended. `PUT _settings` with `max_staleness` ends with a refresh. | `RefreshTest.leaseOfALonger…`, `coordinatorWithOutdatedSettings…` |
| A crash in the installation of a copy left its rows for ever | A start deletes the ranges whose state record has no log, and that record was written after the rows. | The definition record is written before the rows, and a start looks for those. | `DocumentStoreContract.ingestedRowsNever…`, `ViewTest.startDeletesTheRows…` |
| Replacing a view could block a replication loop | Releasing the last reference to a Lucene reader takes the writer's lock and deletes merged files. | The indexing pool releases it, also after a search. | `SharedViewTest` |

Rejected for the lease: a timer on the leader, from when it applied the change. A restart loses it, so each
start would have to assume the longest bound that the index ever had. Rejected for the copy: writing the state
record first, since a state without its rows is lost data if any later step trusts it.

The fourth suspicion, replicas that differ after `PUT _mapping`, is in [mapping-history.md](mapping-history.md).

## Review of the caches and the write path

This review was short, and by reading except where a test is named.

| Finding | Outcome |
|---|---|
| The result cache recognised `now` only at the start of a text. In `simple_query_string` it can follow an operator, as in `+now/d`, so such a search could repeat a result for an instant up to 1.7 s old. | Fixed. Five cases of `ClockUseTest` failed before. The test checks the classification, not a cached response. |
| The planner removed an intact surplus voter while a just-wiped one stayed. | Already fixed in 195419e (`SurplusVoterTest`). A leader's report that predates the wipe can still cause it. That loses no data by itself, since the removal must commit on a majority of the remaining voters, and the wiped replica cannot acknowledge it. Two intact replicas remain until the rebuild, and a reboot of one in that time can stall the shard. |

Suspected, and not shown:

- `CacheGrants` takes the holders of an earlier process's grants from its own cluster state. A node that confirms a refresh within 1.7 s of its start, with a state that lacks a coordinator, would not revoke that coordinator's results.
- A `match` on a date field whose `analyzer` produces `now` from other text, such as `NOW`, is still cached.
- `SetKey.QueryMatches` weighs a query that is not `Accountable` at a constant, so large ones would be undercounted.
- The load of one cached set (`FilterPlanner.collectMatches`) does not check the timeout, and other searches for that key wait for it.

Nothing was found in the keys of `ResultCache`, `FetchCache` and `ResidentCache`, `BeforeImages`, `SmallSegmentDirectory`, parallel indexing, the stepped checkpoint sync or `QuorumRules`. Not read: the batch scorers and tiers, the membership transitions of joint consensus, and restore.

## An exception in a batch of writes

`WriteBatcher` left the rest of a batch incomplete if one write threw. Expected failures never reach it, so such an exception is a
defect, which stops the node. Catching it and going on was rejected, because the leader's pending state may be half updated. The
remaining writes now fail without starting, and the exception still stops the node.
