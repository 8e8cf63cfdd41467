# feed-23: restore refuses cursor of lagging slice

Found by a model tester, on real processes; see [its findings](findings/last-fixes-metadata.md).

- **Symptom.** After a restore, a slice continues an unsliced cursor: it gets a 410 because another slice has committed.
- **Cause.** `FeedCursor.decode` checks the cursor before it is restricted to the slice.
- **Fix.** None yet.
- **Test.** `feed/restore_refuses_cursor_of_lagging_slice.py` is expected to fail.
