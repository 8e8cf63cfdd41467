# clients-121: converted dates miss a date template

Found by a model tester of the loader, on real processes; see [its findings](../findings/final-corrections-loader.md).

- **Symptom.** Cells in the index's `dynamic_date_formats` become ISO text, and ranges have wrong hits.
- **Cause.** `CsvSource.resolveFields` leaves the column to the template, but converts it to a format that the index does not detect.
- **Fix.** None was tried; the previous changes of this code caused eight regressions.
- **Test.** `load/load_converts_dates_past_date_template.py` is expected to fail.
- **Outcome.** See [the redesign](../load-types.md). The load now stops and proposes the template's format. Test: `NewFieldsTest.proposesTheFormatOfATemplateOnlyIfTheCellsHaveIt`.
