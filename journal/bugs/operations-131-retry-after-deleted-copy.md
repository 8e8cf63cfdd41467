# operations-131: the remainder of operations-114

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium-low (a retry deletes later documents). Not a regression; 6e5e1da5 leaves it.
- Promise: P2, docs/by-query.md#retries.
- Trigger: the source was itself once restored, as is every index of a recovered cluster. The alias moves to a `restore --as` copy, a task with a UUIDv7 key completes there, the alias moves back, and the copy is deleted. The request is retried.
- Cause: `KeyedTasks.isSuperseded` needs the copy to exist, so `listReplacements` takes the untouched source for a replacement, although it was restored before the task began.
- Script: `tasks/by_query_retry_runs_again_after_copy_is_deleted.py`
- `VIOLATION: the retry of a completed task got 200, and ran again in the source of the copy: 17 delete events, 7 of them for documents written after the first request`
