# operations-101: completed keyed tasks on many indices make `backup` run out of memory

- Found by: a model that tested e92e15d6, with `backup/completed_tasks_on_many_indices_fail_backup.py`. No release has it.
- How it showed: after 200 keyed tasks on a pattern of 200 indices, `backup` exited with `OutOfMemoryError` at a heap of 512 MB.
- Cause: each index had its own copy of each task, and a task lists all its indices. The command's memory, the manifest and the requests of
  a restore all grew with the tasks times the square of the indices.
- Fix: `TaskTable` keeps each distinct entry once, and an index lists positions in it. A restore sends one entry with all indices that share it.
  The script's manifest has 3.7 MB. Both forms belong to feature level 4, which is unreleased.
- Test: `TaskBackupTest`, and the script, which now also restores the backup and retries a task.
- Cost: none. The command still downloads the tasks twice for each index, which takes about a minute in the script. A task that is running has
  another progress in each index, so its entries are not shared.
