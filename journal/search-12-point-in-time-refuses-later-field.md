# search-12: point in time refuses later field

Found by a model tester of search, on real processes. **Open**. The fix of [search-5](search-5-scroll-after-analyzer-change.md) caused it.

- **Symptom.** A field is mapped after a point in time was opened: a sort of that point in time by the field gets a 400.
- **Cause**, read in the code. `PinnedViews` pins the whole schema, although only the existing fields need it.
- **Test.** `point_in_time_refuses_later_field.py` is an expected failure.
