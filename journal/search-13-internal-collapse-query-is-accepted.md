# search-13: internal collapse query is accepted

Found by a model tester of search, on real processes. **Open**. The fix of [search-7](search-7-inner-hits-of-other-groups.md) caused it.

- **Symptom.** A client sends the internal query `_collapse_group`: it gets 200, or 500 beside nodes of 0.2.0, instead of 400.
- **Cause**, read in the code. `QueryParser` accepts it from any request, at any feature level.
- **Test.** `internal_collapse_query_is_accepted.py` is an expected failure.
