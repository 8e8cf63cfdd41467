# operations-114: a by-query retry runs again after an alias moves back from an `--as` copy to its source

A model tester found it on real processes.

- Severity: medium to high. It deletes acknowledged later documents, and needs no fault: `restore --as`, an alias switch and its rollback.
- Promise: P2; docs/by-query.md#retries ("A retry with the same key returns the first request's task or result").
- Trigger: `restore --as listings-2`, move the alias to it, complete a keyed `_delete_by_query`, move the alias back to `listings-1`, retry. The retry of a single write in the same run gets its first answer.
- Cause: `KeyedTasks.listReplacements` takes every index with the task's `findOriginalUuid()` for a replacement, also the original, which has no `restoreSource`. It lacks the direction of `IndexMetadata.supersedes`.
- Script: `tasks/by_query_retry_runs_again_in_source_of_copy.py`
- `VIOLATION: the retry of a completed task got 200, and ran again in the source of the copy: 17 delete events, 7 of them for documents written after the first request`
- Fix: An index replaces one of a task only if it is a restore, and no index of the task supersedes it.
- Test: `ByQueryRestoreTest.taskOfACopyDoesNotRunAgainInAnIndexThatTheCopySupersedes`.
- Cost: none is known.
