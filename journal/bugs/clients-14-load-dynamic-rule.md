# clients-14: load overrode an object's dynamic rule

- **Found by** a model tester of the clients and connectors. A field under `"dynamic": false` was mapped as `double`, and edits of earlier listings then got 400.
- **Cause.** `FieldMappings` read `dynamic` only at the root, and `JsonProfile` ignored that the field also had strings.
- **Fix.** `acceptsNewField` follows `dynamic`, `enabled` and templates along the field's path. Strings among numbers count as in CSV.
- **Test.** `InputTest.mapsNoFieldAgainstTheRuleOfItsObject` and `aFieldWithNumbersAndManyStringsIsText`.
- **Cost.** The first pass matches every string against one pattern.
