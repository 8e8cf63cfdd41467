# core-210: long task runs again

A model tester found it on real processes, at 262939b5. Commit 262939b5 introduced it.

- **Symptom.** A long by-query task completes in a `restore --as` copy, the alias moves back, and both indices are backed up and restored: its retry runs again, also on later documents.
- **Cause**, read in the code. `KeyedTasks.predatesTasks` compares `creationMillis` with `startMillis`, but `ImportByQuery` sets that to the import time minus the task's duration. If the task took longer than the restore, the source counts as a replacement.
- **Test.** `tasks/long_task_runs_again_in_restored_source.py`, which is expected to fail.
- Fix: An index is no replacement while the task's own restores of its original exist and it supersedes none of them. The start time decides only after their deletion.
- Test: the script.
- Cost: none.
