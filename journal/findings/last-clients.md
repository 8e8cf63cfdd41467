# Last findings: clients and connectors

A model tested commit 3bccdf41 on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

Scripts are in AREA/ beside this file. They run from a checkout, with `acceptance/src/test/reproductions` in PYTHONPATH, after being copied there.

## clients-51: a consumer without lag at the backup accepts a sink with a gap after the restore
- **Promise.** B5, K4, F8. docs/backup.md: "A cursor from before the position that was acknowledged at the backup ... gets a 410, and such a sink makes its consumer `failed`."
- **Trigger.** Ordinary disaster recovery: cluster and queue both return from backups, and the queue's is older. The consumer had no lag at the cluster's backup, which is the usual case. One restore suffices (feed-20 needs two).
- **Effect.** `running`, lag 0, and the events between the two backups are missing. An old pull cursor gets 400, after which the manual says to discard it.
- **Cause.** `ConsumerRestore.createFeedReferences` sends `former_feeds` and `backlog_start` only if `countEvents > 0`, so the fix of backup-9 covers only lagging consumers.
- **Script.** operations/restore_without_backlog_accepts_old_sink.py: `the consumer is running with a lag of 0, and 200 of 300 events; a cursor that lacks 100 events got 400, expected 410`. 2 of 2. The control (a lag of one event) passes.
- **0.2.0.** Not run. It has no such check, and did not promise one.

## clients-52: a running relay exits during a Kafka outage if the bootstrap name does not resolve
- **Promise.** K8. docs/kafka.md: "Kafka ... is unavailable: The relay logs and retries".
- **Trigger.** Ordinary fault: Kafka is down for about two minutes and its name does not resolve meanwhile (stopped container, headless service, network outage that includes DNS).
- **Effect.** Exit code 1, "Kafka refused the relay". Nothing is lost; delivery stops until a restart.
- **Cause.** Each retry constructs new Kafka clients (`CursorLog.hasNewerOwner`, `runSession`). Their constructor throws `ConfigException` for unresolvable names, which is in `KafkaRelay.PERMANENT_FAILURES`.
- **Script.** clients/relay_exits_when_broker_name_does_not_resolve.py: `the relay exited with 1 during the outage: ... No resolvable bootstrap urls given in bootstrap.servers`. 2 of 2 (once with default timeouts, once with the script's shorter ones). A draft whose outage of 45 s ended before `max.block.ms` did not trigger it.
- **0.2.0.** Not run.

## clients-53: a cursor from before a restore skips to the committed position, with a 200
- **Promise.** B5, F8 (a cursor below a commit replays retained history or gets 410).
- **Trigger.** After a restore with undelivered events, the pre-restore cursor is used again after a later commit: the client's database is rolled back, as when a reconciliation is repeated.
- **Effect.** All restored and new events up to the commit are skipped, with `caught_up: true`, although they are retained.
- **Cause.** `FeedCursor.decode` gives a former feed's cursor `RangePositions.EMPTY`; `RangeReader.resolveStart` fills gaps with the current `acknowledged`, not with `startSequence`.
- **Script.** operations/former_cursor_skips_to_committed_position.py: `after a later commit, the cursor got 0 of its 200 events, with caught_up True`. 2 of 2. The control (a cursor one event later) passes.
- **0.2.0.** New with the fix of J6; by O6, 0.2.0 gave 400 (not run).

## clients-54: a restored consumer reports a completed snapshot for an empty sink
- **Promise.** F11, F12, F13, K3. docs/feed-start.md: "`completed`: Every copy is in the sink". Same effect as history-8.
- **Trigger.** Ordinary disaster recovery: the cluster is restored, and the queue (one copy) starts empty. By the code, a later `PUT _sink` to an empty sink does the same.
- **Effect.** `running`, lag 0, snapshot `completed` at 100%, and the usual `PUT` with `start: snapshot` gets 200. The sink never gets a copy.
- **Cause.** `ConsumerRestore.createConsumers` logs the consumer with `now` (`SnapshotScan.NONE`); `_references` then relabels it `snapshot` in the metadata only. `BatchCollector.requireRestoredEvents` accepts an empty sink even with former feeds.
- **Script.** operations/restored_snapshot_is_completed_in_empty_sink.py: `the consumer is running with a lag of 0 and snapshot {'state': 'completed', 'percent': 100}, but the sink has 0 of 100 copies`. 2 of 2. The control (no restore: refilled) passes.
- **0.2.0.** Not run. The wrong status comes with the fix of operations-17.

## clients-55: a backup and restore make a refused cursor valid, and saved events are skipped
- **Promise.** B2, B5, K4, F8. It reopens feed-1.
- **Trigger.** Exotic: a start from old disks (sink `failed`), new writes, and then a backup and a restore before the consumer is repaired.
- **Effect.** The sink (with tokens) and the pull client skip all new events, which the backup holds, without an error.
- **Cause.** `FormerCursors.hasPassed` compares only sequence numbers. `FeedCursor.decode` drops the epoch ids, `queryFormerCursors` ignores tokens, and the backup has neither the epochs nor the `CursorLimit`.
- **Script.** operations/restore_accepts_refused_cursors.py: `the sink is running with 0 of 100 new events; the refused cursor got 0 of 100 new events`. 2 of 2. The control passes.
- **0.2.0.** Not run. It dropped every backlog (J6).

## clients-56: a cursor from a first read with an unavailable shard skips events after a later commit
- **Promise.** B5, F8, F7 ("its position stays").
- **Trigger.** Exotic: a shard is unavailable from a client's first read on, and the client's database later returns to a cursor from that time. No restore of the cluster.
- **Effect.** That shard's retained events up to the commit are skipped with a 200; the other shards replay.
- **Cause.** As clients-53: a gap in `FeedCursor.positions` means whatever is committed at the time of the read.
- **Script.** feed/cursor_with_unavailable_range_skips_events.py: `after a later commit, the cursor got 172 of 270 events`. 2 of 2. The control passes.

## clients-57: during a restore, the Java client reports the retry of a saved write as `Rejected`
- **Promise.** C2, B2. docs/client.md: `Rejected` means "the write itself was refused ... Make a new `Write`".
- **Trigger.** A second call with the same key (derived key after a restart, or after `Unknown`) reaches an index that is being restored.
- **Effect.** The prescribed new `Write` doubles the document. An application that drops rejected edits loses every edit made during a restore.
- **Cause.** `PendingWrite.recordItem` gives `Rejected` for any non-retryable item error if this call has no uncertain attempt, also for 409 `index_restoring_exception`, which precedes the key lookup. journal/clients-7 notes the same for 403; the known issues do not.
- **Script.** clients/java_reports_saved_write_as_rejected_during_restore.py: `the retry of a saved write was Rejected, which gave 2 documents`. 2 of 2. The control passes.
- **0.2.0.** Not run.
