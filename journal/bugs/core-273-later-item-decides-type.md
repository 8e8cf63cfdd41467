# core-273: a later item of a bulk decided a new field's type

A model tester of the [fix of J35](J35-schemas-on-replication-threads.md) found it on real processes. No release has it. After a bad item, `20` was mapped before the earlier `19.99`, which then got a 400.

- **Cause:** The worker skipped the later sources of the bad document, but went on with other documents.
- **Fix:** that part of the change was undone.
- **Test:** `writes/later_item_decides_field_type.py`.
- **Cost:** J35's stall is back.
