# core-73: a mapping change altered a running task's matches

A model tester found it: a task that added a field updated 2,000 of its 3,000 matches.

- **Cause.** Each page was compiled under the latest mappings.
- **Fix.** The plan [keeps the definition](../by-query-pins.md) of its start.
- **Test.** `ByQueryBoundsTest.taskKeepsTheFieldsOfItsStart` and `mapping_change_alters_running_by_query_task.py`.
- **Cost.** As for byquery-3. Below feature level 4, such a query gets a 400.
