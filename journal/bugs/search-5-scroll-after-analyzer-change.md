# search-5: a change of `search_analyzer` ended an open scroll

**Found by** a model tester of search: an empty page with status 200 after 10 of 100 documents.

**Cause.** Each page was compiled with the latest schema, although its views were pinned.

**Fix.** `PinnedViews` also pins each index's schema, for queries and for highlighting, in scrolls and points in time. It is the latest schema at the opening. The views' own schema would need no state, but can predate an acknowledged mapping; that was not built.

**Test.** `PointInTimeTest.keepsTheSearchAnalyzerOfItsOpening` fails without the fix. Its first version failed in its set-up, with version and generation swapped.

**Cost.** A field that is mapped after the opening is unmapped in that point in time. The schema counts toward pinned memory. Ids are unchanged.
