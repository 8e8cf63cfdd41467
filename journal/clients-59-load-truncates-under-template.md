# clients-59: under a template for decimals, `load` made a price a `long`

- **Found by** a model tester of the clients. The first price was `20.00`, and range queries then missed `19.99`.
- **Cause.** `load` sends that value as `20`, and left every field that a numeric template could match to dynamic mapping. A template for `long`,
  or one without a fixed type, had the same effect, also in NDJSON.
- **Fix.** Where the first value would decide, `load` maps the field itself: by the template for `double`, or as `double`.
- **Test.** `LoadIT.aWholeFirstValueDoesNotSelectTheTemplateOfAFieldWithFractions` and `load_truncates_prices_under_template.py`.
- **Cost.** Such a load needs the permission to change mappings.
- **Rejected on paper.** Sending `20.0` would change derived ids.
- **Limit.** A field inside a new object that a template matches is still left to the index.
