# clients-111: a text column became a date from its first cell, and its other rows were rejected

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-92 left every text column to an index with `dynamic_date_formats` and any template.
- **Fix.** A column is left to the index only if a template for strings or dates matches it.
- **Test.** `InputTest.mapsATextColumnBesideDateFormatsAndAnUnrelatedTemplate` and `load_leaves_text_column_to_date_detection.py`.
- **Cost.** A part of [clients-92](clients-92-load-bypasses-date-rules.md) is open again.
- **Limit.** Under such a template the first cell still decides, as in 0.2.0: `load_leaves_text_column_to_date_template.py`, an expected failure.
- **Outcome.** See [the redesign](../load-types.md). The load now stops and proposes text. Test: `NewFieldsTest.proposesTextForAColumnThatOnlyStartsWithADate`.
