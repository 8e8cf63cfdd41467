# backup-10: a client without a stored cursor gets events again after a restore

Found by a model tester of the fix of [J6](J6-restore-drops-undelivered-events.md), which caused it.

`feed tail --commit` lagged at a backup, and caught up later. After the restore, it gets that backlog again, with the same event ids.

Such a client keeps its position only in the cluster, so the commit is lost with everything else after the backup. The restored cluster gets the same
backup and the same read whether or not the client caught up. It must therefore repeat the events in one case, or drop them in the other, as 0.2.0 did.
The fix of J6 stays, because a client can recognize a repeated event but cannot recover a dropped one.

## Outcome

Fixed. The cluster still cannot know, so the read gets a 409 until the operator skips or replays. See [unverified-cursors.md](../unverified-cursors.md).
