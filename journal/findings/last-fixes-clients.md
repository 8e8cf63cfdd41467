# Last findings: the fixes of clients

A model tested commit 1b698e7f on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

Scripts are in clients/. Repeats, controls and earlier builds are under "Runs" (unrepeated until that section exists).

## clients-60: under a keyword template, `load` stores 1.10 as 1.1
- Promise: C8; docs/load.md "Under a `keyword` or `text` template, cells are sent as written".
- Trigger (plain use): templates `[match_mapping_type long -> integer, match "version" -> keyword]`; CSV cells 1.10, 1.1, 2.0.
- Effect: exit 0, no warning; the field is a keyword, with the values 1.1, 1.1 and 2.
- Cause: `FieldMappings.selectNewType` (clients-59) returns DECIMAL_TEMPLATE, so `CsvSource.resolveFields` never reaches its `else if (hasTextTemplate)`.
- Script: load_converts_cells_under_keyword_template.py

## clients-61: after a restore, an earlier target of a link is doubled
- Promise: C7; docs/load.md "A file keeps its ids ... in a restored index".
- Trigger (plain use and a restore; state directory intact): current.csv -> day-1, day-2; backup, restore; -> day-3 (only new rows); -> day-2 again; each with `--restart`.
  Also seen once: 0.2.0 loads day-1 and day-2 through the link; restore; this build loads day-2, then day-1, which doubles.
- Effect: exit 0; every row of day-2 gets a second document.
- Cause: day-3 has no row in the index, so it begins a new id path. From then on `IdPathLookup.findRestoredIdPath` ignores `ofPath` (`previous == null &&`),
  `findOriginal` is null as `ofPath` has the same content, and the target's own resolved path is not looked up either.
- Script: load_doubles_earlier_link_target_after_restore.py

## clients-62: after a change of type, an option that changes no value doubles every row
- Promise: C7; docs/load.md#which-row, rows 1 and 2 ("Other text or options give the same document: the same row").
- Trigger (plain use): load; rollover of `zip` from long to keyword; `--restart` (0 written); the row that proved d/M is removed, the loader demands `--date-format d/M/yyyy`; pass it.
- Effect: exit 0; every row is doubled, with the same text and the same dates.
- Cause: `RowIdentity.hasCompatibleValues` requires `own[0].equals(other[0])` (the options) even if all value hashes are equal; the fallback is the derived id under the new type.
- Script: load_doubles_retyped_rows_after_new_option.py

## clients-63: after a change of type or column order, a respelled row is doubled
- Promise: as clients-62.
- Trigger (plain use): load; rollover of `zip` to keyword (or, seen once, reorder the columns); `--restart` (0 written); a spreadsheet saves 12.50 as 12.5; `--restart`.
- Effect: exit 0; each respelled row is doubled, although it gives the same document as in the load before.
- Cause: `IdLog` now records only text -> document id. It appends nothing for a known text whose derived id has changed, so nothing leads from the new derived id to the document.
  Recording that pair would probably fix clients-62 too.
- Script: load_doubles_retyped_rows_after_respelling.py

## clients-64: `load` maps coordinates as numbers, against a geo_point template
- Promise: C8; docs/load.md "unless a dynamic rule applies to it". Caused by the fix of clients-59; 3bccdf41 and 0.2.0 pass.
- Trigger (plain use): templates `[match_mapping_type double -> scaled_float, match "location" -> geo_point]`; NDJSON with `"location":[13.4,52.5]` and one whole coordinate, `[13,52.5]`.
- Effect: exit 0; `location` is permanently a scaled_float, and geo queries fail.
- Cause: the server first matches an array as `object` (`DynamicRules.createDefinition`), which selects the geo_point template. `FieldMappings.selectNewType` only asks for the template for `double`, and now maps it itself.
- Script: load_maps_coordinates_as_numbers.py

## clients-65: `load` maps a price as text, against numeric templates with ignore_malformed
- Promise: C8 (worked in 0.2.0 and 3bccdf41). Caused by the fix of clients-59. It prints a warning, and docs/load.md can be read as allowing it.
- Trigger (plain use): templates for long and double -> `double, ignore_malformed`; NDJSON prices 2, 10.5, "n/a", "n/a".
- Effect: exit 0; the field is permanently text, and range queries compare strings.
- Cause: `JsonProfile.resolveFields` no longer skips a field whose `newType` is DECIMAL_TEMPLATE, and reaches the `text` branch.
- Script: load_maps_numbers_as_text_under_template.py

## clients-66: a file takes the ids of another that 0.2.0 loaded, and its new row is skipped
- Promise: C8; docs/load.md "A row is loaded once for each file"; content without the inode must stop the load.
- Trigger (upgrade, uncommon): 0.2.0 loads north.csv, and two versions of south.csv. north.csv is then edited in place to equal south.csv's earlier version; `--restart`.
- Effect: exit 0, "0 written"; north.csv's new row has no document. From then on the two count as one file ("have changed separately").
- Cause: `LoadHistory.isMoved` has `needsInode == false` for any checkpoint without inodes, even if `previous != null`, and counts an edited south.csv as gone.
- Script: load_merges_file_with_released_version_of_another.py
