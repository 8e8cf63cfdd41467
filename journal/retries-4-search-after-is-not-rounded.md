# retries-4: search after is not rounded

Found by a model tester of retries, backups and paging, on real processes. **Open**. It is a remainder of [search-8](search-8-search-after-not-rounded.md); release 0.2.0 does not have it.

- **Symptom.** `search_after` takes a `scaled_float` from `_source`, and one index lacks the field or rolls over under a point in time: pages omit documents.
- **Cause**, read in the code. `SortFieldTypes.describeType` counts an unmapped field as another type, and `ViewSchemas.mayRoundDifferently` assumes that a replaced generation differs.
- **Test.** `search_after_is_not_rounded.py` is an expected failure.
