# core-75: a reshard logs copies of documents that no shard inherited

Found by a model tester of the core, on real processes of release 0.4.0.

- **Symptom.** 361 of 460 documents that a child shard had created got a `reshard` copy. Only consumers that opted in get those, and their content is right.
- **Cause**, read in the code. `CopyLogger` copies every document ahead of its scan, and the store does not record when a document was created.
- **Fix.** None was built. A document's version and sequence number do not tell whether it was created after the split or only edited since, so a filter
  by them would omit inherited documents. An exact fix must store which ids were created ahead of the scan, in a new replicated form that later splits inherit.
- **Test.** `tasks/reshard_copies_documents_created_after_split.py` is expected to fail.

A smaller design, also not built: log an inherited document's copy before its first edit, as a snapshot does, and let the scan skip every later sequence number. It needs only a flag in `CopyJob`,
set from level 4, because a leader of 0.4.0 would log no such copy.
