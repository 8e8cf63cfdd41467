# reports-3: a task skipped an edited match without a conflict

A model tester found it with an edit from external version 0 to 1.

- **Cause.** Version 1 was taken as proof of a creation. `external_gte` can also keep it.
- **Fix.** At the end of a complete scan, every uncounted match of the start is a conflict.
- **Test.** `ByQueryBoundsTest.everyEditedOrDeletedMatchIsAConflict` and `by_query_skips_edit_to_version_one.py`.
- **Cost.** A match that is deleted, expires or stops matching is now always a conflict, as in OpenSearch. It needs feature level 4.
