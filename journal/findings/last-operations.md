# Last findings: operations

A model tested commit 3bccdf41 on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## operations-32: a restored consumer without a backlog continues a sink that predates the backup (unrepeated)
B5, K4. `ConsumerRestore.createFeedReferences` keeps `former_feeds`/`backlog_start` only if `countEvents > 0`. operations/restore_accepts_old_sink_without_backlog.py

## operations-33: a restore accepts a refused sink and pull cursor, and skips restored events (unrepeated)
B2, K4, F8. Former cursors are used without tokens or epochs. operations/restore_accepts_refused_sink.py

## operations-34: a drain waits without a reason for a deleted index (unrepeated)
R13. operations/drain_waits_for_deleted_index.py

## operations-35: a seed address that accepts and closes is never skipped (OutboundConnection.channelInactive). operations/closing_former_address_is_never_skipped.py
## operations-36: a cursor from before a restore jumps to the committed position (FeedCursor.decode). operations/former_cursor_skips_to_commit.py
## operations-37: a rollover hides waiting_for_disk_space (TaskController.isNewProgress). core/rollover_hides_disk_wait.py
## operations-38: a machine replaced under 0.2.0 is trusted at level 2; acknowledged write lost. operations/machine_replaced_before_upgrade_is_trusted.py
