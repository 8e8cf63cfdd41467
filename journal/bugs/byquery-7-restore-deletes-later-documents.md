# byquery-7: after a restore, a key deleted documents that were written after its request

A model tester found it: the repeated request deleted an edited and a new listing.

- **Cause.** The new task read new start sequences.
- **Fix.** A [backup holds each keyed task](../by-query-backup.md) with its start sequences.
- **Test.** `ByQueryRestoreTest` and `repeat_after_restore_deletes_later_documents.py`.
- **Cost.** As for byquery-6.
