# clients-92: `load` mapped dates against the rules of an index with templates

- **Found by** a model tester of the clients.
- **Cause.** `FieldMappings.acceptsNewField` assumed that the server detects the type that `load` infers, even with `dynamic_date_formats` or without `date_detection`.
- **Fix.** With either setting, a template for strings also applies to dates. With own formats and any template, text is left to the index.
- **Test.** `InputTest.mapsNoColumnAgainstTheDateRulesOfAnIndexWithTemplates` and `load_bypasses_date_rules_of_templates.py`.
- **Cost.** See below. Under the default formats, a column of `2024-01` is still mapped as text, as in an index without templates.
- **Partly undone.** The rules for own formats caused [clients-101](clients-101-dates-converted-into-keywords.md) and [clients-111](clients-111-text-column-left-to-date-detection.md).
  Without a template that matches it, a column of dates that `load` does not recognise is text again: `load_maps_custom_dates_as_text.py`, an expected failure.
- **Outcome.** See [the redesign](../load-types.md). The load now stops and proposes the index's format. Test: `NewFieldsTest.proposesTheDateFormatOfTheIndex`.
