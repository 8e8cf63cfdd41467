# operations-33, clients-55: a restore accepted a refused sink and pull cursor, and skipped restored events

Found by the model testers of the operator's tools and of the clients. The fix of [J6](J6-restore-drops-undelivered-events.md) had left it.

- **Symptom.** After a start from an old disk, a sink and a pull cursor were refused. After a backup and its restore, both were caught up without
  the 100 writes since that start.
- **Cause.** Former cursors filtered the restored events by position alone. The epochs and refusals stayed in the source's shards.
- **Fix.** A backup has a `FeedTimeline` for each consumer and shard: its epochs, the end of its log, and its cursor limit. A cursor or token of
  another epoch, a missing token and a refused cursor are refused as in the source.
- **Positions beyond the backup.** Their epoch can be unknown because it began later, or because it was lost. Random ids cannot tell those apart, so
  an id is now above the previous one and above a multiple of the time. Ids rise along a log whatever the clocks do, so a wrong clock never
  refuses a correct cursor; it can only hide a lost epoch.
- **Tests.** `FeedTimelineTest`, `RestoreIT.sinkWhoseCursorWasEditedSkipsNoRestoredEvent`, and `backup/restore_accepts_refused_sink.py`.
- **Cost.** About 60 bytes per shard and restored consumer, in the manifest and the metadata. An epoch id has 30 random bits instead of 63.
- **Remaining case.** The source starts from disks older than the backup *after* that backup, a consumer reads past the backup's end, and the backup is
  then restored. That cursor has a later position and a later epoch, exactly as after an election, so nothing in it or in the backup shows the gap.

| Option for that case, rejected on paper | Reason |
|---|---|
| Refuse every epoch that the backup lacks | Refuses correct cursors after any election since the backup. |
| Deliver all restored events to such a cursor | Repeats events after any such election. |
| Add the first sequence number of its epoch to the cursor | The next election beyond the backup's end hides the gap again, and a sink's token has no space for it. |
| Add all its earlier epochs | Exact, but a cursor would grow with every election. |

## Outcome

The remaining case now takes the first option, but asks instead of refusing for good, and only if the backup has a backlog. See [unverified-cursors.md](../unverified-cursors.md).
