# core-75: a reshard logs copies of documents that no shard inherited

Found by a model tester of the core, on real processes of release 0.4.0.

- **Symptom.** 361 of 460 documents that a child shard had created got a `reshard` copy. Only consumers that opted in get those, and their content is right.
- **Cause.** `CopyLogger` copied every document ahead of its scan, and the store does not record when a document was created.
- **Fix.** The first change of an inherited document logs its copy before the change, as for a snapshot. The scan then skips every sequence number after the split.
  A leader of 0.4.0 logs no such copy, so this applies only to splits from level 4, whose entry has `RestrictCopyJob`.
- **Wrong guess.** That an exact fix must store the ids that were created ahead of the scan, because a sequence number does not tell a creation from an edit.
- **Tests.** `SplitTest.onlyInheritedDocumentsGetACopy` and `tasks/reshard_copies_documents_created_after_split.py`.
- **Cost.** A command and a flag in `CopyJob`. Until the scan has passed a document, its first edit also logs its former source. An inherited document that is
  deleted during the scan now gets its copy too.
