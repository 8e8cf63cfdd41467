# byquery-3: a synonym update widened a running task

A model tester found it: a task with 300 matches deleted 2,109 documents.

- **Cause.** Each page was compiled under the latest definition.
- **Fix.** The plan [keeps the definition](../by-query-pins.md) of its start. Below feature level 4, the update gets a 409.
- **Test.** `ByQueryBoundsTest.taskKeepsTheSynonymsOfItsStart` and `synonym_update_widens_running_delete_by_query.py`.
- **Cost.** A running task holds a copy of a definition that has changed.
