# clients-92: `load` mapped dates against the rules of an index with templates

- **Found by** a model tester of the clients.
- **Cause.** `FieldMappings.acceptsNewField` assumed that the server detects the type that `load` infers, even with `dynamic_date_formats` or without `date_detection`.
- **Fix.** With either setting, a template for strings also applies to dates. With own formats and any template, text is left to the index.
- **Test.** `InputTest.mapsNoColumnAgainstTheDateRulesOfAnIndexWithTemplates` and `load_bypasses_date_rules_of_templates.py`.
- **Cost.** None. Under the default formats, a column of `2024-01` is still mapped as text, as in an index without templates.
