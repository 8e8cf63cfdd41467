# operations-117: an `--as` copy hides that a restored index lacks a task's changes

A model tester found it on real processes.

- Severity: low to medium (false success; a lost task is not applied).
- Promise: docs/by-query.md#after-a-restore ("Started after the last of its indices was copied: starts a new task in the indices from that backup").
- Trigger: a keyed task on `listings-*` covers an index and its `--as` copy; one of them is restored from an earlier backup; retry.
- Cause: `KeyedTasks.listReplacements` compares sets of original UUIDs, which both indices share, so the surviving copy counts as covering the restored one.
- Script: `tasks/copy_hides_lost_task_of_restored_index.py`
- `VIOLATION: the retry got 200 with deleted=20, but the restored index keeps 10 of its 10 matches`
- Fix: `KeyedTasks` counts the indices of each original instead of comparing sets. The check of a shared `max_docs` had the same mistake.
- Tests: `ByQueryRestoreTest.copyDoesNotHideThatARestoredIndexLacksTheTask` and `limitThatIsSharedWithACopyIsNotAppliedAgain`.
- Cost: none is known.
