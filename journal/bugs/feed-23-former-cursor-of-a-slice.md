# feed-23: after a restore, another slice's commit refused an unsliced cursor

Found by a model tester of restored consumers. The fix of [backup-9](backup-9-cursor-before-restored-events.md) caused it.

- **Symptom.** A slice that continued an unsliced cursor got a 410, although all its events were restored.
- **Cause.** The cursor was checked before it was restricted to the slice.
- **Fix.** A read restricts it first. A commit has no slice and changes nothing for a former cursor, so it no longer checks one.
- **Tests.** `FeedCursorTest.formerCursorIsCheckedOnlyWithinTheSlice`, and `backup/restore_refuses_cursor_of_lagging_slice.py`.
- **Cost.** None.
