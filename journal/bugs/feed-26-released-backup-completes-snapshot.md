# feed-26: a backup by 0.2.0 still gave a completed snapshot for an empty sink

Found by a model tester of the fix of [clients-54](clients-54-restored-snapshot-in-empty-sink.md).

- **Cause.** Such a backup has no former feeds, so the sink was not checked, but the restore kept the start `snapshot`.
- **Fix.** That push consumer gets the start `now`, as under 0.2.0, and so reports no snapshot.
- **Rejected on paper.** Deriving the former feed from the manifest: it lacks the positions that the sink must have reached.
- **Tests.** `ConsumerStartRestoreTest`, and `backup/released_backup_completes_snapshot_in_empty_sink.py`.
- **Cost.** Its usual `PUT` gets 409, as under 0.2.0.
