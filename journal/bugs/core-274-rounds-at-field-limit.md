# core-274: at the field limit, a bulk's refused documents made its valid ones time out

A model tester of the [fix of J35](J35-schemas-on-replication-threads.md) found it on real processes. No release has it. All 2,000 items got 500 beside twelve other clients.

- **Cause:** A round checked about six refusals, and then put the request at the tail of the queue.
- **Fix:** that part of the change was undone.
- **Test:** `writes/bulk_at_field_limit_times_out.py`.
- **Cost:** J35's stall is back.
