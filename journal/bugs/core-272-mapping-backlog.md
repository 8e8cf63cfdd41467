# core-272: a burst of new fields delayed those of another index

A model tester of the [fix of J35](J35-schemas-on-replication-threads.md) found it on real processes. No release has it. A write to a small index succeeded after 34 s instead of 0.8 s.

- **Cause:** Each request queued a task on one unbounded pool, also after its client had left.
- **Fix:** that part of the change was undone.
- **Test:** `limits/mapping_backlog_stalls_other_index.py`.
- **Cost:** J35's stall is back.
