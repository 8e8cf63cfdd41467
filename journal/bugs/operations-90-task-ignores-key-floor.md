# operations-90 and core-93: the retry of a forgotten task runs in a successor index

Two model testers found it. A task checks its key's date once, at its start, so that it may outlast the retention. That check read only the watermarks of the current
indices, and not the history of the name. After a restore of an alias's newest index, or in a successor with a longer retention, the task was unknown and ran again.

`ForgottenKeys` now gives a 422 to a UUIDv7 key from below the floor of a name, or from beyond the retention of a former write index. A pattern has no history, so only
the names of the indices that it matches now are checked. The tests are `tasks/restore_forgets_task_of_former_write_index.py` and
`tasks/by_query_retry_runs_again_in_successor_index.py`.

**Cost.** A first request with such an old key gets the 422 too.
