# search-16: a scroll ended early after a new field was mapped

Found by a model tester of search, on real processes.

## Symptom

A scroll queried all fields, or a pattern of them, and a write mapped a new field. Later pages lacked hits without an error, or got a 400.
Release 0.2.0 and OpenSearch do the same.

## Cause

The fix of [search-12](search-12-point-in-time-refuses-later-field.md) added later fields to every search of a point in time. They joined
its default fields and patterns, with their own analyzers and types.

## Fix

`ViewSchemas.callWithPinnedSchema` uses the pinned schema alone, and adds the later fields only if the search gets a 400 under it.

## Failed attempts and rejected options

The finder proposed to omit later fields for scrolls, and to expand patterns by the pinned schema. That was not built: a node cannot tell a
scroll from a point in time, and a `term` of text on a later numeric field would still fail.

## Test

The three cases of `PointInTimeTest.laterFieldsDoNotChangeAnAnswer` fail without the fix. `search/scroll_ends_early_after_new_field.py`
passes.

## Cost and limits

A search that needs a later field is compiled twice, and its patterns include all later fields. A scroll is never such a search.
