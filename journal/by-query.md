# A by-query task commits each batch before it writes it

## Problem

`_update_by_query` and `_delete_by_query` got a 400, so hiding a seller's listings needed a client-side scan. Each changed listing
must be one event after a crash, a split or a retry, and a later edit must never be overwritten. The goal is 50,000 listings in 5 s.

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

1. **A scroll on the coordinator**, as in OpenSearch. The task and its pinned views end with their nodes. A retry takes a new
   snapshot, so it overwrites the edits in between.
2. **A scan on each shard leader**, as for expiry. It scales with the shards and needs no metadata commits. But it needs new shard
   log entries and state that follows splits, and `max_docs`, the throttle and an abort still need one coordinator.
3. **A cursor in the cluster state, stored after each batch.** After a crash, the search no longer finds what the batch deleted,
   so the counts are too low. A deposed runner can write a batch after a cancellation.
4. **The batch itself in the cluster state, stored before it is written.** One command adds the counts of a batch and records
   the next one's ids and sequence numbers. Any runner sends the same keyed, conditional writes, and gets the stored outcomes.
   That costs one metadata commit per batch. The next page is read while a batch is written.

## Details that matter

- A precondition from a live page does not suffice: it would accept an edit made between the request and that page. The start
  therefore reads each shard's next sequence number. Children of a split continue it, so it stays a valid bound.
- Without a snapshot, a document that stopped matching is not counted as a conflict, and one that began to match is. Neither is changed. [A later change](by-query-pins.md) corrects the counts.
- Fingerprints omit the precondition. After a restore, a retry finds other sequence numbers, and must still meet its outcomes.
- A request without a key uses a generated key for each batch, because its events must have none. Those outcomes last ten minutes.
  After a longer outage the task cannot tell its own write from an edit, and says so. That path has no test.
- Review found that `"query": null` was read as an absent query, and so would update every document. It is refused now.

## Checks

- `ByQueryTest` cuts the power of the metadata leader or of all nodes inside batches, during a split. With six defects planted
  together (no start bound, no precondition, a new key per attempt, no retention, no limit, no cancellation), all six tests failed.
- `ClusterSimulationTest` increments counters by query in one seed of seven. Seeds 1 to 150 passed with it enabled in every seed.
- On three processes, with opensearch-py, each node was killed in turn during a split and an increment of 10,000 documents:
  10,000 events, all distinct. A backup from that run held 375 increments. After its restore and a retry, each document had exactly one.

## Measurements

`experiments/time-by-query.py`: three nodes, six shards, 300,010 listings, with a key and `refresh=true`, and the events checked.
The first update runs on cold code. These two runs shared their machine with other jobs.

| Load average | Update 10 | 50,000 | 250,000 | Delete 10 | 50,000 | 250,000 |
|---|---|---|---|---|---|---|
| 55 | 0.29 s | 8.55 s | 34.3 s | 0.41 s | 4.59 s | 26.4 s |
| 53 to 114 | 0.55 s | 19.5 s | Stopped | | | |

A task has one batch in flight, so its rate is bound by the latency of a write and a metadata commit. Larger batches, and then
option 2, are the next steps if that is too slow.

## A deleted match ended the task

A model tester found that 4 of 49 update tasks under load ended with a 404, despite `conflicts=proceed`. An update reports a missing document before it checks
its precondition, and only a version conflict was counted. Both are conflicts now; `ByQueryTest.deletionThatIsNotYetSearchableIsAConflict` tests it.

## A retry after a restore returned the old task

The same tester restored a backup from the middle of a task into the same cluster. The repeated request reported 150 updates, but the index had 50. A task's key now names
the restored indices that it covers, and a request that resolves to another one starts a new task. `ByQueryTest.keyStartsOneNewTaskAfterARestore` tests it.
