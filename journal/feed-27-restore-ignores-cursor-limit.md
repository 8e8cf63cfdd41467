# feed-27: restore ignores cursor limit

Found by a model tester, on real processes; see [its findings](findings/last-fixes-metadata.md).

- **Symptom.** A sink without tokens is down or moves, between a start from old disks and a backup and restore: it skips events without an error.
- **Cause.** `FeedTimeline.refusesSink` ignores the cursor limit, and matches refusals by the sink's URL.
- **Fix.** None yet.
- **Test.** `feed/restore_ignores_cursor_limit.py` is expected to fail.
