# search-7: the `inner_hits` of a `collapse` had documents of other groups

**Found by** a model tester of search: a document with `["chairs", "tables"]` appeared under both keys.

**Cause.** The search of a group filtered by a `term`, which matches any value, while a document belongs to its lowest.

**Fix.** It filters by the internal query `_collapse_group`: the term, without documents that have a lower value. That check reads doc values, and is dropped if no document has several values. Excluding a `range` would need no new query, but reads every lower term for each group; it was not built.

**Tests.** `StorefrontIT.innerHitsHaveADocumentOnlyInTheGroupOfItsLowestValue` and `CollapseTest.groupHasOnlyTheDocumentsWhoseLowestValueIsItsKey`. They were run only with the fix; the tester's script shows the bug without it.

**Cost.** It holds from feature level 2, because earlier nodes cannot parse the query. On a field with several values, Lucene evaluates the clause.
