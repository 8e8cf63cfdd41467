# byquery-9: an update task that aborted at a deleted match answered 404

A model tester found it under load.

- **Cause.** The error was counted as a conflict, but stored unchanged.
- **Fix.** It is stored as a version conflict, with status 409.
- **Test.** `ByQueryBoundsTest.updateThatAbortsAtADeletedMatchReportsAVersionConflict` and `deleted_match_aborts_update_with_404.py`.
- **Cost.** None.
