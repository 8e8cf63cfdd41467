# housekeeping-2: expiry deleted a renewed listing behind `copy_to` or a multi-field

A model tester gave a source both `"offer.ends_at"` and `offer.ends_at`, with the later date in one. If the expiry field was a copy target or a
multi-field of that path, the listing was deleted at the earlier date.

`IndexSchema.readDate` looked for spellings of the expiry field's own path, which such a field does not have in the source. It now takes the latest
spelling of each path that feeds the field, and then the lowest of those. The first version rebuilt each spelling under a dotted key, which
cannot reach into a nested object, so values that are copied from one would never have expired.

The test is `IndexSchemaTest.readsLatestSpellingOfTheInputOfACopyTargetOrMultiField`. The fix has no cost worth measuring: it walks only those
paths, where it walked the whole source.
