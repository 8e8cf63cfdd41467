# Trying the runbook

Each failure was caused once on four nodes with 200,000 listings, three consumers, and about 100 writes and 100
searches a second. A Prometheus 2.42 scraped them with the example alerts. One node had a 1.5 GB file system.

| Failure | Caused by | Alerts that fired | Result of the action |
|---|---|---|---|
| Node down | `kill -9` | `NodeDown` | Green on three nodes by itself; later drained and removed while dead |
| Node does not start | Overwriting `log/manifest` | | Rejoined with an empty directory |
| No quorum, stale replicas | Killing two nodes | `NoQuorum`, `StaleReplicas` | Recovered with one of them |
| Suspect replicas | The same, and deleting the restart markers | `SuspectReplicas` | `trust-disk` cleared 14, and every group elected |
| 504 | Pausing three nodes | | Eight retries with their keys each returned version 1 |
| 429 | Twelve bulk requests of 30 MB at once | | Nine were refused; one alone succeeded |
| Lag | Killing the queue; a reader that does not commit | `ConsumerLag` | The sinks caught up within 10 s of its start |
| Failed consumer | Starting the queue from an old copy | `ConsumerFailed` | Both the newer data and a new consumer worked |
| Full disk | A filler file | `WritesBlocked`, `DiskFilling` | Green 3 s after deleting it; stopping and draining the node also worked |
| Failed task | A rollover of a keyword to `long` | `TaskFailed` | The error named a document, and the next rollover started |
| Replicas differ | Editing two stores, and deleting their search indices | `RepairUnresolved` | Resolved by writing the document |
| Majority of disks lost | Emptying two nodes | `NoQuorum` | Stayed red; a backup of this cluster restored into five new nodes |

`UnderReplicated` and `Overloaded` became pending, but the faults ended before their five minutes. They,
`ConsumerRetainedBytes` and `DiskLow` have fired only in `promtool`'s test. A replica that is stale because its node is slow
was not produced.

## Surprises

- **A rollover stood at 45% for 17 minutes, with no error and no alert.** The small disk had 598 MB usable: enough for
  writes, which stop at 512 MiB, but not for a rollover, which waits below 1 GiB. It finished within 20 s of enlarging the disk.
  `CedarlineDiskLow` and the entry "A task does not advance" come from this. The task itself still does not say why it waits.
- **Draining a full node, the obvious remedy, made no progress in 40 s**, because no learner is added while a voter is full.
  With the node stopped, the write block ended and the drain took 5 s.
- **The full-disk error names a consumer even if another file fills the disk.** It named one that held 2,300 events per shard.
- **Editing two stores was not enough to defeat a repair.** Each node's search index contradicted its store, so the third
  replica decided.
- **`feed tail --exit-at-end` did not exit in over five minutes of steady writes**, although the lag was 0. It exited when they paused.
