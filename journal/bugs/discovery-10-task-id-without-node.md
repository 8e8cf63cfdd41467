# discovery-10: the id of a by-query task lacks OpenSearch's node prefix

- Found by: a model that compared 0.4.0 with OpenSearch 3.5, with `tasks/by_query_task_id_lacks_node_prefix.py`.
- How it showed: `wait_for_completion=false` returned only digits, where clients may parse `NODE:NUMBER`.
- Cause: a task belongs to no node, so the stored id was returned.
- Fix: from feature level 4, the response has `cedarline:NUMBER`, and `task.node` is `cedarline`. Every endpoint takes both forms, and the stored id is
  unchanged. Below that level the id has no prefix, because a node of 0.4.0 would answer it with 404.
- Test: `OfficialClientTasksIT` and `TaskRoutesTest`.
- Cost: a program that compares the returned id with `task.id` must compare it with `task.node`, a colon and `task.id`, as with OpenSearch.
  Reshards, rollovers and repairs are not OpenSearch's requests, so their ids are unchanged.
