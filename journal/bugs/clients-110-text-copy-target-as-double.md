# clients-110: `load` mapped the `copy_to` target of a keyword with text as a `double`

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-82 tolerated one string, or 1%, in any NDJSON field with numbers, even if the field accepts strings.
- **Fix.** Strings are tolerated only in a field with a numeric type, which rejects them anyway.
- **Test.** `InputTest.definesNoCopyTargetOfAKeywordWithText` and `load_maps_text_copy_target_as_double.py`.
- **Cost.** The first value decides the type of such a target, as in 0.2.0.
