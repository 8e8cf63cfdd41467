# Backup and restore

## Problem

A backup must be taken while clients write, and restored into a cluster of another size. A restore is also
the largest backfill that the cluster will see, and it turns time back: the writes after the backup had event
ids, versions and sequence numbers that clients and consumers still hold.

## Options

Only the chosen design was built and timed. The others were rejected for the reasons given.

| Option | Why not |
|---|---|
| Nodes write replica copies (SST and Lucene files) to a shared directory | Probably the fastest at 400 million listings, since it runs on every node and needs no indexing. But it needs a shared file system and an allow-list of paths, ties the backup to the source's shard ranges and to RocksDB's format, and loses a shard's progress when its leader dies. |
| Search with a point in time, restore with `_bulk` | Loses versions, tombstones and outcomes, and makes one client event per document. |
| The same index UUID after a restore, so that cursors stay valid | The log would reach an old cursor's position with other events. The sink would accept it, and skip them. |
| **The command pages through the API, and restores through records that take no sequence number** | Chosen. No request has a path, so there is nothing to allow-list. Its limit is one client machine. |

## Decisions

**No snapshot outlives a page.** Each page is read at a ReadIndex from whichever replica leads. A backup
therefore survives elections and splits, and pins nothing. It is not one moment for all documents, but shards have
no common moment anyway.

**Documents and outcomes must agree.** If an outcome is saved without its effect, a retry reports a write that is
gone. If the effect is saved without its outcome, a retry applies it twice. The first idea, all tables of a hash
range in one page, is unbounded: a hot document has a day of outcomes. Outcomes never change, so they follow in
later pages, filtered by the sequence number at which their documents were read.

The first version ended a page only between two hashes. Ids can be chosen to collide in a 32-bit hash, so a
writer could have made one page arbitrarily large. Pages now end at any document, and the ids decide which
outcomes belong to them. This was found by reading the code, not by a test.

**Sequence numbers jump.** With a new UUID, event ids are unique even if they start at 0. But `if_seq_no` and any
mirror that keeps the highest `seq_no` know nothing of UUIDs. Continuing from the backup's number reuses the
numbers of lost writes. A fixed gap repeats them when one backup is restored twice, so the start also depends on the
clock, and stays below 2^53. The price is that a restored index's sequence numbers take 8 bytes as variable-length
integers. Versions cannot jump without changing every document, so they are documented as reused.

**The shard knows that it is importing.** A wrong first guess was to accept pages while the shard has logged no
event, which needs no new state. A rebuild marker takes a sequence number, so the loss of a node would have ended
the restore. The phase also holds back expiry until the consumers exist.

**Consumers come back paused.** Whether a consumer saw lost writes cannot be known from the backup. Pausing makes
an operator decide, and loses no later event. Undelivered events are not saved: they would have to be replayed
under their old ids into a log that has a new identity. That is a real gap for a consumer that lagged.

## Measurements

199,804 listings of about 90 bytes, with the outcomes of about 200,000 keyed writes; 13 MB in the backup. Five nodes with
threads for two cores each, one of them killed, on a shared 32-core machine at a load average of 45 to 58. The times
include the start of the command's JVM. They show that it works, and say little about large indices.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `restore`, 8 shards of 3 replicas | 6.3 s | 5.1 s | 4.2 s |
| `backup` | 4.4 s | 3.7 s | 3.5 s |

A restore into 5 shards, during which the node that it talked to was killed, took 12.6 s. Its document count and sum
of prices equalled those of the three others. It replaced a restore that had been killed after 24,498 documents.
A backup also completed with four of five nodes dead, for an index whose only replica was on the fifth.

## A bug

The restore command wraps the command that creates an index. Creation later gained a step in which the metadata
leader asks the nodes for their disks, selected by an interface that the wrapper did not implement. Every restore
then failed with "nodes do not respond". The command retried that 503 for five minutes without a word; it now prints
each retry.
