# operations-99: a fast clock on the backup machine hides a lost task

A model tester found it in the unreleased restore of by-query tasks. Whether a backup has a task's changes was decided by comparing the task's end with the backup's start, which are by two different clocks.

A backup from feature level 4 holds its tasks, so the comparison now applies only to earlier ones, which offer nothing else.
The test is `ByQueryRestoreTest.taskThatFollowedTheBackupRunsAgain`.
