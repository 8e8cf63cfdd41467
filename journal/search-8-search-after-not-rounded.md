# search-8: `search_after` over two indices with one mapping omits documents

Found by a model tester of search. The fix of search-1 caused it.

A client that passed values from `_source` read 40 of 100 documents, or one page indefinitely. That fix turned rounding off for every search of
several indices. `SortFieldTypes` now turns it off only if a sort field's type or scaling factor differs between them, which costs one lookup
for each index and field. The test is `StorefrontIT.searchAfterIsRoundedOverIndicesWithOneNumberType`.

A point in time whose generation was replaced is not rounded, because its types are no longer in the cluster state. The values of `sort` are
always right.
