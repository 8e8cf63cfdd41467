# operations-131: the remainder of operations-114

A model tester found it on real processes.

- Severity: medium-low (a retry deletes later documents). Not a regression; 6e5e1da5 leaves it.
- Promise: P2, docs/by-query.md#retries.
- Trigger: the source was itself once restored, as is every index of a recovered cluster. The alias moves to a `restore --as` copy, a task with a UUIDv7 key completes there, the alias moves back, and the copy is deleted. The request is retried.
- Cause: `KeyedTasks.isSuperseded` needs the copy to exist, so `listReplacements` takes the untouched source for a replacement, although it was restored before the task began.
- Script: `tasks/by_query_retry_runs_again_after_copy_is_deleted.py`
- `VIOLATION: the retry of a completed task got 200, and ran again in the source of the copy: 17 delete events, 7 of them for documents written after the first request`
- Fix: An index that existed before the task replaces one of its indices only if it is known to be the later one. That replaces the check for a successor that still exists.
- Test: `ByQueryRestoreTest.taskOfADeletedCopyDoesNotRunAgainInARestoredSource`, which failed without the fix.
- Cost: this fix returned the first result also for a copy that lacked the task's changes, which became [core-211](core-211-retry-skips-restore.md). Since 293a4b6a, both retries get a 422 and need a new key.
