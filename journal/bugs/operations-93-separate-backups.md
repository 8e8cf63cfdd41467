# operations-93: a retry reports changes that an index from an earlier backup lacks

A model tester found it in the unreleased restore of by-query tasks. An imported task kept only the indices of its own restore, but the counts of all. An index from an earlier backup was then unknown to it.

The task now keeps the original UUIDs of all its indices, so the retry starts a task in that index. With `max_docs` it gets a 409, because the other indices have used
a part of the limit; before, the limit was applied again. The tests are `tasks/separate_backups_report_changes_that_one_lacks.py` and
`ByQueryRestoreTest.sharedLimitIsNotAppliedAgainToAnIndexFromAnEarlierBackup`.

**Cost.** An imported task stores those UUIDs, from feature level 4, and the retry of a task with `max_docs` is refused.
