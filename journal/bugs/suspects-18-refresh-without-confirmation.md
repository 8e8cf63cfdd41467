# suspects-18: `_refresh` answers 200 although no replica has confirmed it

- Found by: a model that tested 0.4.0, with `writes/refresh_succeeds_before_index_is_searchable.py`.
- How it showed: with indexing over 5 s behind on every replica, `_refresh` got 200 with `"successful": 0`, and the next search got 503.
  A write with `refresh=true` or `wait_for` likewise lacked `refresh_timed_out`.
- Cause: `RefreshCoordinator` stops waiting for a replica when its lease ends. That excludes a stale answer, but leaves no replica that answers.
- Fix: if no member of a shard has confirmed by then, `_refresh`, `_flush` and such writes wait for the first that does, up to their `timeout`.
- Test: `RefreshTest.refreshWaitsPastTheLeasesUntilOneReplicaHasIndexed` and `writeThatNoReplicaHasIndexedIsNotReportedAsRefreshed`.
- Cost: in that state these requests take longer, and can end with an error or `refresh_timed_out`.
- Rejected: reporting a failed shard after 5 s, which would end a `load` that succeeds by waiting. Restores, by-query tasks and gets keep the former
  refresh. They need only that no search is stale, and a restore has its own, longer wait.
