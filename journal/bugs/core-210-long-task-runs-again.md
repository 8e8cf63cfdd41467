# core-210: long task runs again

Open. A model tester found it on real processes, at 262939b5. The cause is not confirmed.

- **Symptom.** A long by-query task completes in a `restore --as` copy, the alias moves back, and both indices are backed up and restored: its retry runs again, also on later documents.
- **Test.** `tasks/long_task_runs_again_in_restored_source.py`, which is expected to fail.
