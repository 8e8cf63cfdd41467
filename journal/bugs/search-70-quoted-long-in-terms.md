# search-70: `include` and `exclude` of `terms` round a quoted long

- **Found by:** A model tester, by comparison with OpenSearch 3.5.
- **How it showed:** `"include": ["9007199254740993"]` returned the bucket of 9007199254740992. With `format`, `key_as_string` was rounded too.
- **Cause:** Only a JSON integer was read exactly; text went through a double. `missing` had the same parser.
- **Fix:** A key of an integer field is parsed as a decimal, and formatted as a long.
- **Test:** `search/terms_include_rounds_quoted_long.py`, which runs in CI. With the fix reverted, its checks of `include`, `exclude` and `key_as_string` all fail.
