# J20: the feed repeats versions

Known from the reviews in [write-hazards.md](../write-hazards.md) and [backup.md](../backup.md). **Open.** Nothing was built, because each fix breaks another promise.
No event is lost, doubled or reordered, and `seq_no` rises in both cases. `relisting_repeats_external_version.py` is an expected failure.

## An external version after an expiry

A client writes the external versions 5 and 6, and the document expires between them. Both events must have the version of their response,
and no integer lies between 5 and 6. Strictly rising versions therefore need one of these:

| Option | Breaks |
|---|---|
| Refuse version 6 | A database's relisting is lost, because a mirror takes a 409 as a stale write. 0.1.0 did that. |
| Omit the expiry event | A consumer that opted in misses it. The shard also cannot know that version 6 will follow. |
| Report another version for a write | The version is no longer the client's, and its next one conflicts. |

## A restore

The versions of the lost writes are in no backup, and nor are the ids of the documents that they created. To use none again, every document's next version,
also the first of a new document, would have to exceed any that the source can have given. A creation would then not have version 1.
For external versions no such bound exists, and the retry of a lost write must get the version that it names.

## Outcome in 0.4.0

Both arguments were checked again, and hold. Consumers order events by `seq_no`, which rises in both cases. It is a stated limit.

## The review's two remedies

Both give up strictly rising versions, and aim only at a mirror that passes `version` on as an external one. They were examined on paper, once a document recorded its external version.

| Remedy | Defect |
|---|---|
| The expiry of version 5 has version 5 | A mirror with `external` then refuses every such delete, and keeps all expired listings. Today it only drops a relisting with version 6. With `external_gte`, both forms are right. |
| A restored document's next version jumps, as `_seq_no` does | The backups of all releases do not say which versions are external. One partial update would lift such a document above all of its database's later versions, which then get 409 for good. A document that the backup lacks would still repeat version 1. |

A mirror that passes `seq_no` instead is right in both cases. `backup/restore_repeats_version_of_lost_write.py` now shows the second.
