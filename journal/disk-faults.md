# Damaged and full disks

## A node that cannot open its files

It used to exit with a stack trace. The options were:

1. **Set the directory aside and start empty.** The protocol allows it. But an unknown format version raises
   the same error on every node at once, and a single node would come back looking empty. Not built.
2. **Keep the log, and discard only RocksDB.** A replica whose log is trimmed must be copied anyway. Not built.
3. **Change nothing, and print the steps.** Chosen.

RocksDB creates a new database if `CURRENT` is missing, which would put the old tables, possibly the last
copy, at risk of deletion. The store now refuses to open in that case.

`DiskDamageIT` damages ten combinations of file and fault on a killed node. In four the node printed the steps
(a table, RocksDB's manifest, `CURRENT`, the log's manifest); in six it recovered by itself. No write was lost.

## Damage that nobody reads

Only a leader reads old segments, so a follower's could be damaged unnoticed until it held the last copy.
`LogScrubber` reads them in the background. It needs three voters, because it turns hidden damage into a stopped
replica; if a second replica is down at that moment, the shard waits for it. Without the scrubber, the test in
`DiskFaultTest` fails.

## A full disk, by hand

One of three nodes ran on a 900 MiB tmpfs, with a pull consumer that did not read. One run.

| Step | Result |
|---|---|
| 4,880 documents of 20 KB | 429 that names the consumer, at 580 MiB free |
| `kill -9` and restart | Green after 5 s; still refused |
| The consumer reads and commits | It got exactly the acknowledged events. Writes resumed after 29 s. |
| Full again; another program takes every byte, the reserve too | The node stayed up, and health was yellow |
| `kill -9` and restart with no space | It exits with "No space left on device". The other two accepted writes again. |
| The consumer is deleted, the foreign file removed, the node started | Green within 35 s |

The 29 s are the wait for the next store flush, which a trim needs. A flush on demand would shorten them.

## A damaged table that a compaction reads

`DiskDamageIT` failed once, with a flipped bit in `documents/*.sst`. The node started, both replicas stopped
on the block's checksum, and then every attempt to delete or rebuild them failed with the same error, until
the node stopped itself 30 s later. The log does not name the first reader of the block; the likely one is a
compaction, after which RocksDB refuses all writes. A restart could repeat that, and never print the steps
for a rebuild.

A start now verifies every table, and refuses a damaged store with those steps. The test is unchanged. The
price is one sequential read of the store at each start, which is not measured at full size, and that a
damaged block found at a start now needs the operator. Dropping the damaged file and rebuilding only the
replicas in its key range would avoid both, and is not built.
