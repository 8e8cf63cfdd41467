# clients-101: `load` converted dates that a template then mapped as keywords

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-92 left such a column to the template for strings, but still converted its cells.
- **Fix.** Without `date_detection`, the cells are sent as written. For `dynamic_date_formats` that fix is undone: the column is mapped as a date.
- **Test.** `InputTest.convertsDatesOnlyForADateFieldUnderATemplateForStrings` and `load_converts_dates_into_keywords.py`.
- **Cost.** With `dynamic_date_formats`, a column that `load` reads as dates is a date even if it matches none of them.
- **Rejected on paper.** Sending the cells as written under `dynamic_date_formats` too: with `yyyy-MM-dd`, a column of `31/01/2024` would become a keyword.
