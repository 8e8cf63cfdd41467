# clients-112: an NDJSON field with `20` and `"19.99"` becomes a `long`

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** `JsonProfile` does not count a quoted fraction as a fraction. Its warning wrongly says that the field is loaded as text.
- **Status.** Open. No fix was attempted.
- **Rejected on paper.** Counting it would make a `double` of versions such as `"1.10"` and `2`, which are text if a string comes first.
- **Test.** `load_truncates_quoted_fractions.py`, an expected failure.
- **Outcome.** See [the redesign](../load-types.md). A quoted fraction beside numbers now makes a `double`. With a trailing zero, as in `"1.10"`, the load asks for mappings. Test: `NewFieldsTest.mapsAJsonFieldWhoseFirstValueWouldDecide`.
