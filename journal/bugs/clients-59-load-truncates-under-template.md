# clients-59: under a template for decimals, `load` made a price a `long`

- **Found by** a model tester of the clients. The first price was `20.00`, and range queries then missed `19.99`.
- **Cause.** `load` sends that value as `20`, and left every field that a numeric template could match to dynamic mapping. A template for `long`,
  or one without a fixed type, had the same effect.
- **Fix.** Where the first value would decide, whole values of a CSV column with fractions are sent as `20.0`. Ids still derive from `20`.
- **Test.** `LoadIT.aWholeFirstValueDoesNotSelectTheTemplateOfAFieldWithFractions` and `load_truncates_prices_under_template.py`.
- **Cost.** The sources of that load have `20.0`, and those of later ones `20`.
- **Failed attempt.** `load` first mapped such a field itself, by the template for `double`. That caused clients-60, 64, 65 and a need for the
  admin role, and was undone.
- **Second fix.** For NDJSON, `copy_to` and `fields`, see [clients-82](clients-82-load-truncates-copy-to-target.md). `load_truncates_json_prices_under_template.py` shows it.
- **Limit.** There the first value still decides without the admin role, and if more than 1% of the values are text. In any file, it also decides below a new object that a template matches.
- **Outcome.** See [the redesign](../load-types.md). The load now stops and proposes mappings, and the server [refuses the fraction](../inferred-integers.md). Test: `NewFieldsTest.proposesANewParentThatATemplateMatches`.
