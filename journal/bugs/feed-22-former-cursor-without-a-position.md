# feed-22: after a restore, a cursor without a position for a shard skipped events

Found by a model tester of the fixes of [clients-51](clients-51-old-cursor-without-backlog.md) and [clients-56](clients-56-cursor-without-a-position.md).

- **Symptom.** A cursor from a first read that had missed a shard was used after a later commit, a backup and a restore. It was `caught_up` with 0 of 102 events.
- **Cause.** The check against the backlog's start ignored a gap, and the backup lacked the position that the shard had logged for it.
- **Fix.** The backup has those positions, and a read fills the gaps before the check. A gap in a cursor that itself continues a former one stands for the start.
- **Tests.** `FeedCursorTest.gapOfAFormerCursorStandsForItsRecordedStart`, and `backup/restore_accepts_cursor_without_position.py`.
- **Cost.** A field in each `FeedTimeline`, usually empty.
