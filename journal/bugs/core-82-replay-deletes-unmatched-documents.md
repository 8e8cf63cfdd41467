# core-82: the replay after a restore deleted documents that never matched

A model tester found it: a task with `max_docs` 10 deleted 300 documents, and reported 10.

- **Cause.** The pages were older than the start of the task, and the replay took each old version for a match of the start.
- **Fix.** A task that started during the backup gets no plan, nor does one with `max_docs` that advanced during it. See [the design](../by-query-backup.md#the-replay-was-too-general).
- **Test.** `ByQueryRestoreTest` and `replay_after_restore_deletes_unmatched_documents.py`.
- **Cost.** Such a task gets a 409, and needs a new request.
