# Findings in the clients, at commit 7e6dc71a

Scripts are in clients/, and import the support modules of reproductions/clients. "0.2.0 passes" means its `load` command against this build's node (`CEDARLINE=$PREVIOUS_CEDARLINE`).

## clients-90: a resumed load ignores a corrected mapping, and stores wrong values that `--restart` does not repair
- Severity: wrong answer (changed values, exit 0). Promise: C8; docs/load.md "A column takes the type of the mapped field with its name". **New since 0.2.0.**
- Trigger (plain use): a strict index rejects every row of a CSV for the unmapped column `model`. The user interrupts the load, and repeats it with `--restart --mappings` (`model` is a keyword).
- Effect: the unfinished load resumes, and sends the cell `1.10` as the number 1.1, without a warning. Without ids, the next `--restart` exits with 0 ("32,000 unchanged"), and a term query for `1.10` finds 8,000 of 40,000 rows. The feed has the wrong values too.
- Cause: `CsvSource.resolveFields` always prefers the checkpoint's `fixedTypes` to the mapping, for all later batches and not only the one in flight. `IdLog` then counts those rows as loaded. The manual does not mention the fixed types. A possible fix: stop, or use the mapped type after the batch in flight, if a mapped type converts differently from the fixed one.
- Runs: 2 of 2; the control (no interrupt) and 0.2.0 pass. Script: load_resume_ignores_new_mapping.py

## clients-91: `load` needs the admin role beside a "strings as keywords" template (the fix of clients-67 is incomplete)
- Severity: refused request. Promise: C8, A4 (role `write` may write). **New since 0.2.0**, and not in the changelog.
- Trigger (plain use): roles read and write; the index's only template is `string -> keyword`; a CSV has a new numeric column, or NDJSON a new field with 19.99 and 20.
- Effect: exit 1, `PUT /INDEX/_mapping returned 403`; nothing is loaded.
- Cause: `FieldMappings.acceptsNewField` now maps each field that no template matches; 0.2.0 mapped nothing in an index with templates. An upgrade note may be enough, because indices without templates always needed `admin`.
- Runs: 2 of 2; the control and 0.2.0 pass. Script: load_needs_admin_role_beside_template.py

## clients-92: `load` bypasses a date template, and maps the dates as text
- Severity: wrong answer (exit 0, no warning; the type needs a rollover). Promise: C8; docs/load.md "unless a `dynamic` rule or template of the index applies to it". **New since 0.2.0.**
- Trigger (plain use): (a) `dynamic_date_formats: ["dd.MM.yy"]`, a template for `date`, and a CSV with `13.01.23`; (b) `date_detection: false`, a template `string -> keyword`, and ISO dates.
- Effect: (a) the field is `text`, and a range from 01.01.24 also returns 13.01.23; (b) it is a `date` instead of a `keyword`. In one probe, (a) also occurred with default formats, an unrelated template and cells such as `2024-01`.
- Cause: `FieldMappings.acceptsNewField` assumes that the server detects the type that the loader inferred. It reads neither `dynamic_date_formats` nor `date_detection` (nor `numeric_detection`).
- Runs: 2 of 2; the control and 0.2.0 pass. Script: load_bypasses_date_rules_of_templates.py

## clients-94: one row with `require_alias` stops every run of a load
- Severity: stall, minor. Promise: C8 ("a bad row is reported, and the others are loaded"). **New since 0.2.0.**
- Trigger (uncommon): a bulk file has one action with `require_alias: true`, and `--index` is an index.
- Effect: each run exits with 1 and says "Run the same command again to resume"; the later batches are never sent (7,999 of 10,000 rows). 0.2.0 rejects the row and exits with 3.
- Cause: `PendingWrite` makes the item's 404 `NotApplied`, which `BulkSender.isRowError` takes for a refusal of the index.
- Runs: 2 of 2; the control and 0.2.0 pass. Script: load_stops_at_row_with_require_alias.py

## clients-95: `--restart` with a corrected `--date-format` skips every row if the dates have only digits
- Severity: wrong answer (the corrected rows are never written; exit 0). Promise: C8; docs/load.md "The same text is read as another value: a new row". **New since 0.2.0.**
- Trigger (plain use): a CSV without ids has `01022024`. It is loaded with `--date-format MMddyyyy`, then with `--restart --date-format ddMMyyyy`.
- Effect: the second load writes nothing; only the misread dates are in the feed.
- Cause: `CsvRow.formatTypedValues` assumes that digits have one reading, also in a date column, so `RowIdentity.hasCompatibleValues` returns true at its first comparison.
- Runs: 2 of 2; the control (slashes) and 0.2.0 pass. Script: load_skips_correction_of_compact_dates.py

## clients-93: after the upgrade, a CSV with long rows and no ids cannot be loaded again
- Severity: stall. Promise: C7, O7. **New since 0.2.0.**
- Trigger (uncommon): 0.2.0 has loaded the file, and 5,000 of its documents exceed 100 MiB in one shard (21 KB each with one shard). A row is added, and this build runs `--restart`.
- Effect: exit 1 after `--retry-timeout`: "cannot read which rows index has: the requested documents exceed 104857600 bytes". `--uncertain-rows resend` does not help, and no option sets the request's size.
- Cause: `TargetIndex.findExistingIds` asks for 5,000 ids, and retries the permanent 413 without halving. `DocumentRead.readAll` counts sources despite `_source=false`.
- Runs: 3 of 3; the control and 0.2.0 pass. Script: load_lookup_exceeds_response_limit.py

## clients-96: a nightly load through a link gets slower every night, without a limit
- Severity: stall (no output meanwhile). Promise: none explicit; nearest is C7. **New since 0.2.0.**
- Trigger (plain use): each night creates a new index with `PUT`, and loads `latest.csv`, a link to a dated file without ids.
- Effect: the load reads the whole file and looks up every row once for each earlier night, although the target is empty and the earlier indices are deleted. 50,000 rows took 10.6 s on the first night and 53.5 s on the 14th; 0.2.0 took 3.5 s (one run each, shared machine).
- Cause: `IdPathLookup.findRestoredIdPath` calls `hasAnyRow` for every other index in the state directory, which is never pruned. Skipping an empty index, or limiting the histories like `MAX_OTHER_LOG_COUNT`, would bound it.
- Runs: 2 of 2 (3 to 17 `_mget` requests over 8 nights); the control (no link) and 0.2.0 pass. Script: load_rereads_file_for_each_former_index.py

## clients-97: after `--uncertain-rows skip`, the next run doubles the skipped rows
- Severity: doubled. Promise: C7, B2. 0.2.0 also shows it.
- Trigger (ordinary fault, uncommon): a file with ids fits one batch (8,000 rows). Its bulk is saved but unanswered, and the keys expire. The user runs `--uncertain-rows skip` (exit 3, all skipped), and later the same command again.
- Effect: that run writes all rows again, with exit 0: 20 events for 10 rows.
- Cause: `Checkpoint.mayHaveWritten` ignores `skippedCount`, so `LoadHistory` drops the checkpoint.
- Runs: 2 of 2; the control (an earlier answered batch) passes. Script: load_doubles_skipped_rows_at_next_run.py

## Checked without a find
- `clients_history_check.py`, 100 s of faults (27,286 events), and `sink_history_check.py`, 70 s (8,161 writes): one run each. These are earlier testers' checkers; I wrote no history checker.
- 70 `variants` of one CSV: the same exit codes and documents from both loaders.
- A relay under 31,714 single writes, without faults: none missing or repeated.
- Five parallel loads into one index; header-only files; gzip with several members; GMT and UTC names; the order after an update that gets a 413.
- The hooks' changes since 0.2.0 were only read.

## Leads
- Seen once, new since 0.2.0: under a `*_id -> keyword` template, `NULL` and `\N` in a numeric column are stored as terms; 0.2.0 left them out. The manual's "as written" covers it.
- Seen once, new since 0.2.0: under `string -> keyword`, NDJSON sizes "XL", 42, 42.5 are mapped as `double`, and "XL" is rejected. 0.2.0 loaded all three.
- Read: clients-90 should also follow a rollover between an interruption and its resume.
- Read: a second relay that dies between its session record and its claim makes the first exit with 3, so none runs.
- Read: a sink that answers `"tokens": null` may be refused.
- Not tried: the relay on Kafka 3, or with TLS and SASL; the hooks under faults.
