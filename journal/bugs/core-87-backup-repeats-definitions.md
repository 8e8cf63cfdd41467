# core-87: a backup stopped a node after many keyed tasks

A model tester found it: 1,500 completed tasks on a definition of 250 KB caused an OutOfMemoryError.

- **Cause.** Each completed task kept a scan, and was exported with a copy of the definition.
- **Fix.** A completed task keeps and exports only its result. See [the design](../by-query-backup.md#the-replay-was-too-general).
- **Test.** `backup_repeats_definition_for_each_task.py`.
- **Cost.** A task that is cancelled or fails during a backup gets a 409 after the restore.
