# operations-98: a task that is finished after a restore hides conflicts

A model tester found it in the unreleased restore of by-query tasks. The last step of a scan counts the matches that it did not see as conflicts. Restored tasks skipped it, because a backup could lack some matches.
That reason ended when replays were limited to tasks that precede the first page, and now that all indices must be restored together.

The exception is removed. The test is `ByQueryRestoreTest.finishedTaskCountsTheConflictsThatTheBackupHolds`.
