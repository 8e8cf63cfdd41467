# A rollover keeps the parameters that it omits

**Problem.** In a trial, a rollover restated `title` only to change `title.de`. That reset the analyzers of `title`, and a search fell from 16,553 hits to none.
A named field got exactly the given parameters, while settings, objects and multi-fields were merged.

**Decision.** One rule for the whole body: an omitted key stays, and `null` resets it. `type` may be omitted, and a multi-field can be named by its path.

| Option for a change of type | Verdict |
|---|---|
| Reset all parameters | `long` to `double` would silently lose `null_value` or `copy_to`: the same fault. |
| Drop those that the new type lacks | `text` to `keyword` would silently lose its case folding. |
| **Keep all, and refuse those that the new type lacks** | Chosen. The error names the parameter and `null`. |

**A trap.** Points in time used the same overlay to restore their pinned fields over later mappings, and relied on the reset. With merging, a later `search_analyzer` would have leaked into them.
They now only add missing fields (`MappingOverlayTest.pinnedFieldGainsNoLaterParameter`).

**`dry_run`** compares the two canonical definitions, so it shows what will be stored rather than what was sent. It reads no documents, which takes as long as the rollover's own validation.

## `dry_run` and inferred integers

`coerce: true` on an inferred integer gave an empty list of changes, although it ends the refusal of fractions: canonical mappings omit that default, and the comparison removed the markers.
Listing the marker would expose a key that no other response has, so the list shows `coerce` instead.
