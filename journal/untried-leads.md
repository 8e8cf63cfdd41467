# Untried leads

Model testers of release 0.2.0 left these. Some of the first list have since become [findings](findings): core-14 to core-17,
clients-20 and operations-25.

## From the first testers

Each was seen once or read in the code. Each "Same mistake" line in the findings is a lead too.

- Core: operations-1 by moving a node to another machine and back; operations-3 through wrong seeds; concurrent bootstraps with different seeds; lost directory entries after a power loss; an EIO in the write-ahead log at a start; a copy whose install takes over 65 s; a damaged search file during an export; `refresh_interval: -1` pinning outcome partitions; a repair with a frozen voter; the 24-hour tombstone sweep; a late drain or node removal; 500 instead of 503 for a new field without a metadata leader.
- Feed: feed-1 through `FeedProcessor` and the relay; old disks from before a split; slices of an unavailable shard holding read slots; a snapshot beside a repair that changes values; TLS sinks.
- Search: a point in time sorted by `_shard_doc` over two indices with equal ids returned 167 of 200 documents, as in OpenSearch; a field listed twice in `multi_match`; an empty fuzzy `match` on a keyword; `collapse` over indices with different number types; percentiles; `rescore` on several nodes; the caches after a repair that changes a value.
- Clients: Kafka 3.x, TLS and SASL; clients on a secured cluster; two consumers on one topic; CSV id cells such as `NULL` or `4.00638E+12`, which merge rows; the relay's undocumented need for `DescribeConfigs`.
- Operations: green health during an unfinished restore; 0.1.0's `--verify-only` accepting a newer backup; a migration on a full disk; users and sink credentials through an upgrade.
- Limits: whether a few documents like those of limits-2 stall other indices; a 500 for an unpaired surrogate in an `inner_hits` name; heap use by large synonym lists on many shards; `_reshard` not checking the limit of replicas per node; a credential's revocation during a partition.
- Not checked on this commit: B8 and B9 at their full size, and O8 (there is no later build).

## From the later testers

- The Python hook was not run.
- On a shared topic, `readLatestStable` can miss a relay's own claim behind the other consumer's open transaction: a false exit code 3.
- The producer id's rollover after 32,767 transactions; `inferOutcome` on Kafka 4.0; Kafka ACLs.
- `TransactionLimits` never lowers a timeout that an outage has doubled.
- A queue read beyond `next_offset` gets 200, so a reader cannot notice a restored queue that refills at other offsets.
- The Java and JavaScript hooks pass on a resend's 429 for a whole request; Python's converts it.
- The official clients on a secured cluster.
- `_reshard` accepts 3,072 replicas on one node, whose limit at creation is 1,100. Seen once.
- J25 may be a SIGHUP to an orphaned process group with a paused member: one paused node exited with 129 when its shell ended.

## From the testers of the fixes

- A single node starts without `log/segments`; after the former directory replaces the new one, the shard is red. Seen once.
- A refused process deletes its marker, so its next start has no rollback record, and `trust-disk` accepts a disk that was proved old.
- A node that is cut off from one peer and its duplicate can both exit.
- A scroll over `long` and `float` read 181 of 200 documents while two nodes ran 0.2.0.
- `collapse` with `inner_hits` refuses 1,022 to 1,024 clauses, as in 0.2.0.
- In search-9's data, `sum_other_doc_count` changed from 19,970 to 0. It was not compared with OpenSearch.
- `PinnedViews.open` checks no state version, so nodes might pin different mappings during an update.
- The start time of a large index with the new checksum pass was not measured.
- Repeated `PUT /_feed` delayed a pause by up to 5.4 s, against 0.4 s in 0.2.0. `repeated_requests_starve_changes.py` passes; its `--index` was not run.
- `SGT` is in `UNAMBIGUOUS_ABBREVIATION`, but its rows were rejected. Seen once.
- The relay: another producer's open transaction in one partition may block its start; a lost commit marker across a change of producer id; discarded events are rewritten in one transaction that does not shrink under a quota.
- The loader: `remove_index` during a load recreates the index; a row with `require_alias` stops every run into a concrete index; a 413 for the leading rows rejects the valid ones behind them.
- A replay of 400 stored outcomes of one 3.9 MB document delayed another write by 1.8 s, against 0.09 s in 0.2.0. One run each.
- A UUIDv7 retry gets 400 instead of 422 if the former index is deleted and the alias has no write index.
- A consumer that is created, deleted or given a new sink during a backup is restored as at the backup's start.
- A client-level key now causes J2 in a hooked bulk helper.

## Read errors and sole voters, read in the code at d76fd6aa

- A scan without a snapshot is not retried after a concurrent write, so one read error fails its replica.
- A replica that fails on too many open files does not reopen.
- A recovering sole voter can lead despite a peer's messages, if no response and no later route arrives.

## The history checker

- On one record, its self-test missed one of 14 corruptions, `skip_sink_event`. That removed the first event of a refilled sink, which was
  probably concurrent with the consumer's creation and so optional; this was not confirmed. A [second miss](test-changes.md#second-reading-of-the-late-changes) had that cause.
