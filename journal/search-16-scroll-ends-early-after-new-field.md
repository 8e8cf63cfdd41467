# search-16: scroll ends early after new field

Found by a model tester, on real processes. **Open**; no fix was tried.

- **Symptom.** A field is mapped while a scroll or point in time queries all fields, or a pattern of them: later pages can lack hits without an error, or get a 400.
- **Cause.** [The findings](findings/later-fixes-search.md) have one that was read in the code.
- **Test.** `search/scroll_ends_early_after_new_field.py` is an expected failure.

The fix of [search-12](search-12-point-in-time-refuses-later-field.md) brought it back: later fields also join the default fields and patterns.
Release 0.2.0 and OpenSearch have it too. Scrolls need no later fields, and a point in time could expand patterns by its pinned schema.
