# operations-145: one missing name makes a by-query retry ignore a restored index

Fixed. A model tester found it on real processes. The list describes the code before the fix.

- **Severity:** low to medium. The retry reports changes that the restored index lacks. No fault is needed.
- **Promise:** W23; docs/by-query.md#after-a-restore (a task that followed the backup "starts a new task in the indices from that backup").
- **Trigger:** backup; keyed `POST /drafts,listings/_delete_by_query`; both indices are deleted, and only `listings` is restored, or is restored first.
  The retry gets 200 with `deleted: 20`, and `listings` keeps all its matches. If `drafts` exists, the retry deletes them.
- **Cause:** cluster/src/main/java/io/cedarline/cluster/byquery/ByQueryService.java:112-120. `resolveLeniently` turns the 404 of one name into an empty list, so
  `listReplacements` and `rejectSuccessors` see none of the names that exist. Fix: resolve a retry with `ignore_unavailable`.
- **Release 0.4.0:** has it (`--previous`).
- Script: `tasks/retry_with_missing_name_omits_restored_index.py`
- `VIOLATION: the retry got 200, but the restored index keeps 10 of its 10 matches`

## Fix

A retry resolves its expression with `ignore_unavailable`, where it caught the 404. It now behaves as a retry with that parameter always has.
A new task still starts only in a restore of an index that a task of the key lists.

- Test: `ByQueryRestoreTest.missingNameDoesNotHideARestoredIndexFromTheRetry`, which fails without the fix, as the script does.
- Cost: the missing name also hid the documented refusals. Such a retry now gets a 409 while another of its indices is being restored or if `max_docs` is shared, and a 422 if another name has a new index.
