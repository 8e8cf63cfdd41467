# byquery-4: a rollover changed what a running task deleted

A model tester found it: a task with 300 matches deleted 2,109 documents in one case, and 100 in another.

- **Cause.** A task belonged to no index, so it conflicted with no rollover.
- **Fix.** A rollover that [could change a field of the query](../by-query-pins.md) gets a 409, and so does a task that would start during one.
- **Test.** The three rollover tests of `ByQueryBoundsTest`, `IndexedFieldsTest` and `rollover_changes_matches_of_running_task.py`.
- **Cost.** Such a rollover must wait; below feature level 4, every rollover must.
