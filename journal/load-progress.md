# The index records how far a load has come

## The problem

In 0.4.0 only a checkpoint in the state directory knew how far a load had come, and for a file with ids whether it was loaded at all. Checkpoints are kept by
index UUID, so another machine and a restored index had none. Four bugs had that cause: connectors-2, 7, 15 and 17. Each sent saved rows again with new keys.

## The design

The record of an unfinished load has a `progress`: the settled rows, the batch in flight with its keys, and the counts. That is the checkpoint without its
local parts, which are the paths and the length of the rejected rows. The loader stores it before each batch, and then writes the checkpoint. A resumption takes
the later of the two. Every file gets a record. The options were weighed by reasoning; nothing was timed.

| Option | Outcome |
|---|---|
| Record only completion | Fixes connectors-2 and 15 for finished loads only. It is what level 3 does now, with a refusal for the rest. |
| Keys from the file's hash and the row's number alone | No state at all, but such a key has no time. After the retention it writes again silently. |
| One key time for the whole load, and progress every few seconds | Fewer metadata changes. But a load that outlasts the retention refuses itself, and the uncertain range grows. |
| Progress in a document of the index | It would appear in counts, searches and feeds. |
| **Progress in the record, for each batch** | Chosen. One metadata change for each 8,000 rows or 4 MB. |

Two commands for one file used to be harmless, because creates of the same ids cannot double. Rows with ids can. So the progress has a revision, and the metadata
group accepts only the next one. A resumption stores a revision too, even for the same batch. The older command then stops at its next batch, and the batch
that both send has the same keys. A lease would need a clock.

## Where the progress is unknown

A record without progress and without a checkpoint is refused until `--restart`. That one rule covers level 3, records of 0.4.0, and a backup that read its pages while the load
wrote. Such a backup can have rows beyond the batch of its first record, under keys that no record keeps. So it reads the records before and after its pages, and
drops the progress of each that differs. An uncertain range for `--uncertain-rows` was the first idea, but at level 3 it leaves the load's id unchanged, and an outdated
checkpoint on another machine would then resume it.

A file that 0.4.0 loaded has only its checkpoint. After a restore, the loader also reads the checkpoints of the backup's source. If they show a load that began without a record,
it refuses, because the backup may be older or newer than that load. A load that began with a record needs no refusal, so loading the files since the backup again just works.

Paths stay local. In the record they would make ten machines that each load their own `/tmp/part.csv` refuse each other.

## Without a metadata majority

The first version required the record for every load. That was a wrong guess: metadata-6 and metadata-11 had made a file with ids loadable during such an outage, and `MetadataOutageIT` failed.
Keys that follow from the file's content would protect a load without any record, but they have no time, as above. So a file with ids and no record waits 15 seconds, and then loads as in 0.4.0, with only its
checkpoint, and adds the record as soon as it can. Another machine can repeat it until then. A load that has a record stops instead, because it would leave that record wrong.

A request that timed out may still store the record, which therefore [has no progress](bugs/clients-205-late-load-record.md). One for a batch may be stored late too. So of two equal first rows, a resumption takes the one with a batch in flight.

## Cases that were removed

- The deletion of the documents of rejected rows (connectors-1).
- Derived ids for rows with keys (connectors-6).
- Resending all rows without a checkpoint, and resending a batch without ids whose keys have expired (connectors-17).
- The rule that an index without records is not searched (clients-132).

## Costs

- A load with a record needs a metadata majority for each batch, and so does the `--restart` of one. The change carries the index's whole metadata, with up to 1,000 records of about 300 bytes.
- A new file with ids costs a refresh, a count and one search, if the index has documents.
- The loader of 0.4.0 cannot parse a record with progress, and refuses `--restart` of a file with ids that has a record. It writes nothing in either case.
