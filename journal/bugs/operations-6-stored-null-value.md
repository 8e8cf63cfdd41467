# operations-6: a mapping of 0.1.0 stopped every upgraded node

**Found by** a model tester of the operator's tools, on real processes of 0.1.0 and 596f9e9.

**Symptom.** With `{"type": "date", "format": "YYYY-MM-dd", "null_value": "0000-01-01"}`, all nodes exited at each start after the upgrade.

**Cause.** One parser both validated new mappings and read stored ones. 596f9e9 reads that pattern more strictly, so the stored
`null_value` failed a check that building the field does not need.

**Fix.** Such checks are in `DefinitionValidator`, which `IndexSchema.of` does not call. They skip what a new definition inherits,
so dynamic fields, mapping updates and rollovers of the old index work. [limits-1](limits-1-surrogate-in-definition.md) covers a
stored definition that cannot be built at all.

**Test.** `StoredDefinitionTest.nullValueOfAnEarlierReleaseIsReadAndInheritedButNotAcceptedAgain`, which fails without the fix.

**Cost.** A written document with `null` in that field gets the 400 that the date itself gets, until a rollover corrects the mapping.
Accepting it would have left the field unindexed without a sign. Stored documents keep their source, and have no value in that field's index.
