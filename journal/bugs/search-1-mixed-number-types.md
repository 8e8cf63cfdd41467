# search-1, history-2: pages over a sort field with several number types

**Found by** two model testers, of search and of request histories. A scroll or `search_after` over a `long` and a `float` index omitted 184 of 400 documents, repeated others, or never ended.

**Cause.** Each index rounded the last sort value to its own type. The rounded value then tied with documents that the coordinator had merged before or after it. `Long.MAX_VALUE` and `Infinity` both meant "missing" on a node, but differed in the merge.

**Fix.** The merge and the nodes use one order: that of the decimals which a response shows. So `search_after` needs no types, and scroll ids keep their format. If an index cannot represent a value, `LuceneSort.createPositionAfter` starts before or after all documents with the rounded value, by setting every later key to its least or greatest value.

A search of one index still rounds, as OpenSearch does, because clients also pass values from `_source`. A node tells the two cases apart by the id of a point in time, or else by a new flag in `search.query`.

**Rejected without building:** never rounding, with which such a client would read the same ties forever; and types in the scroll id, which would not help `search_after`.

**Tests.** `MixedNumberPagingTest` pages through seven types on both engines. Without the fix, all its paging cases failed, at first on a further symptom: a 400 for a double beyond the range of a long. `StorefrontIT.pagesThroughALongAndAFloatFieldReturnEachDocumentOnce` covers the protocol; it was run only with the fix.

**Cost.** Without a point in time, the fix holds from feature level 2. The float 2.49 now ties with the double 2.49. Comparing two types in the merge parses two decimals. A `search_after` beyond the range of a long is clamped instead of refused.
