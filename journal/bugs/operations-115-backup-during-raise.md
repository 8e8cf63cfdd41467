# operations-115: a backup that overlaps the raise to level 4 claims tasks that it lacks

A model tester found it on real processes.

- Severity: medium (deletes acknowledged documents; needs the raise during a backup).
- Promise: O5; docs/backup.md ("From level 4, it has the by-query tasks with a key"); docs/by-query.md#after-a-restore ("Had completed: returns its counts, and changes nothing").
- Trigger: a keyed task completes on an index; `backup` copies that index at level 3; the level is raised; a later index is copied; restore; retry.
- Cause: `TaskBackup.completeEntries` gives an index with `tasks() == null` the list `[]` once any other index has tasks, and `format_version` is the maximum, 4. `RestoreCommand` then sends `holds_tasks: true`, which also disables `KeyedTasks.precedesBackup`. So it is worse than a plain level-3 backup (`--control --late`), and nothing warns.
- Script: `backup/backup_during_raise_omits_tasks.py`
- `VIOLATION: after the restore of a backup with format_version 4, the retry of a task that had completed before it got 200, made 7 events, and left 0 of 7 later documents`
- Fix: An index whose copy began below level 4 has no task list, so its restore is that of an earlier backup. Failing the whole backup was rejected: it can take hours.
- Test: `TaskBackupTest.indexThatWasCopiedBeforeTheRaiseClaimsNoTasks`.
- Cost: none. The limits of a level-3 backup apply to that index.
