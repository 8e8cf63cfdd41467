# guards-3: a search that can never fit gets 429 from an idle cluster

- Found by: a model that tested 0.4.0, with `limits/oversized_search_gets_429_on_idle_cluster.py`.
- How it showed: a large `percolate` search got 413 from the node with the shard, and 429 from every other node, at each attempt.
- Cause: `SearchServer.holdRequest` reserved a remote search's parsed request without its id. The sum for the 413 lacked those bytes, so the 429 came first.
- Fix: when a query or fetch starts, its reservation is assigned to its search. Those that still wait for a thread stay outside the sum, because
  their number depends on the load.
- Test: `SearchMemoryTest.parsedSearchDoesNotCountAsMemoryOfOtherSearches`.
- Cost: none. The same searches are refused.
