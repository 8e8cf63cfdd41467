# search-8: `search_after` over two indices with one mapping omits documents

Found by a model tester of search. The fix of search-1 caused it.

A client that passed values from `_source` read 40 of 100 documents, or one page indefinitely. That fix turned rounding off for every search of
several indices. `SortFieldTypes` now turns it off only if a sort field's type or scaling factor differs between them, which costs one lookup
for each index and field. The test is `StorefrontIT.searchAfterIsRoundedOverIndicesWithOneNumberType`.

A point in time whose generation was replaced is not rounded, because its types are no longer in the cluster state. The values of `sort` are
always right.

## Outcome: a node that lacks one of the indices

A point in time now keeps the definitions of all its indices. A node whose cluster state lacked one of them at the opening assumed different types, while the other nodes rounded.
It now refuses with a 503, and the coordinator retries for 10 s, on other replicas first (`PointInTimeTest.nodeThatLacksOneOfTheIndicesRefusesToOpen`).
Reading the leader's state at every opening was rejected: searches must continue without a metadata majority.
