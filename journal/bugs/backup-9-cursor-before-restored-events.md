# backup-9: a restored consumer accepted a cursor from before its restored events

Found by a model tester of the fix of [J6](J6-restore-drops-undelivered-events.md), which caused it.

- **Symptom.** The client's database returned from an earlier time than the cluster's backup. Its read was `caught_up` without 100 events; 0.2.0 refused that cursor.
- **Cause.** The fix assumed that an old cursor is never below the position that was committed at the backup, and did not record that position.
- **Fix.** Each former feed has a `backlogStart`. A pull cursor below it gets a 410, and a sink below it gets no events. An empty sink is still accepted.
- **Test.** `RestoreIT.cursorFromBeforeTheRestoredEventsIsRefused`. `restore_accepts_sink_before_backlog.py` covers the sink, whose consumer the first fix reported as `retrying` instead of `failed`.
- **Cost.** One position per shard of the source, in the consumer's metadata.
