# Last findings: the fixes of metadata

A model tested commit 09dc5dbd on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

- feed-22: gap cursor (first read missed a shard) + later commit + restore: 200, caught_up, 0 of 102 events. KeyedFeed.lacksEventsFrom ignores gaps. feed/restore_accepts_cursor_without_position.py
- feed-23: unsliced former cursor + `slice`: 410 because of another slice's commit. FeedCursor.decode checks before restrictTo. feed/restore_refuses_cursor_of_lagging_slice.py
- feed-24: restored snapshot consumer is `delivering` again after leader change with sink down; next backup loses `start`. feed/restored_snapshot_returns_to_delivering.py
- feed-25: one 503 puts a healthy sink in the "" failure domain of hung sinks; a 200 KB event waits 15 s. feed/one_error_stalls_large_event.py. (All four now repeated; controls pass.)
