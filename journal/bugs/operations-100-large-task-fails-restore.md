# operations-100: a task with a large query on many indices fails the restore

A model tester found it in the unreleased restore of by-query tasks. Each index's entry repeated the query, so 240 KB on 40 indices made a request of 9.8 MB, which a small heap refused.

The retry supplies the query and the operation, so a backup no longer holds them. The test is `tasks/task_on_many_indices_fails_restore.py`.
