# core-254: a keyed by-query task refuses its own key, and ends half done

Fixed. A model tester found it on real processes. The list describes the code before the fix.

- Severity: low; a refused request that leaves a partial change, with no fault. Following the error's advice applies the change twice in the first index.
- Promise: W22 (a task covers every acknowledged write) and W23 (a 422 only for a key that another request has used).
- Trigger: within `index.idempotency.retention`, the name `listings` was an alias of `catalog-1`, and is now an index of its own (a write creates one after
  the alias is removed). A task with a new `Idempotency-Key` covers both, by a list or a pattern, `catalog-1` is scanned first, and both have a matching id.
  The task ends with 422 `idempotency_key_ambiguous_exception`: "Send ... a new write with a new key". Each new key increments `catalog-1` again, and never changes `listings`.
  Without a key, the task works.
- Cause: cluster/src/main/java/io/cedarline/cluster/byquery/BatchWriter.java:78 sends the client's key with every item. The write to `listings` looks it up in
  the name's former write index, and finds the task's own outcome under another name
  (write-coordination/src/main/java/io/cedarline/writecoordination/FormerOutcomeFinder.java:61). A task's item has `index_uuid` and a precondition, so it needs no such lookup.
- Release 0.4.0: has it.
- Script: `tasks/keyed_task_refuses_own_key_in_former_alias.py`
- `VIOLATION: two tasks with new keys failed with ['idempotency_key_ambiguous_exception', 'idempotency_key_ambiguous_exception'], and left the prices {'catalog-1': 120, 'listings': 100}`

## Fix

`MutationFactory` lists no former locations for a task's item. The item is bound to one index UUID, so only that index can hold an earlier attempt.

- Test: the script, which runs in CI and fails without the fix.
- Cost: a task no longer gets a 422 if another request used its key in a former write index of the name. The check in the task's own index remains.
