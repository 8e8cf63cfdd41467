# search-12: a point in time refused a field that was mapped after its opening

**Found by** a model tester of search, on real processes: a sort got a 400. The fix of [search-5](search-5-scroll-after-analyzer-change.md) caused it.

**Cause.** `PinnedViews` pinned the whole schema, although only the existing fields need it.

**Fix.** `IndexSchema.keepFieldsOf` lays the pinned fields over the latest mappings of the generation.

**Test.** `PointInTimeTest.knowsFieldsThatWereMappedAfterItsOpening` fails without the fix.

**Cost.** After a change of the index, each query of the point in time parses both mappings. After a rollover, only the fields of the opening
are known; 0.2.0 then knew those of the views.

**Side effect.** This fix brought back [search-16](search-16-scroll-ends-early-after-new-field.md).
