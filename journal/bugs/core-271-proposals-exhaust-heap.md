# core-271: 400 small writes with new fields exhausted the heap

A model tester of the [fix of J35](J35-schemas-on-replication-threads.md) found it on real processes. No release has it. A node with 629 MB and 0.7 MB of synonyms exited after 17 s.

- **Cause:** The bound on proposals no longer counted the definition, and each proposal kept a schema of its own.
- **Fix:** that part of the change was undone.
- **Test:** `limits/concurrent_new_fields_exhaust_heap.py`.
- **Cost:** J35's stall is back.
