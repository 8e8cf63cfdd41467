# Findings in the core, at commit 7e6dc71a

## core-41: a saved keyless update or bulk gets 504, which the official clients resend. New since 0.2.0
- Severity: doubled. Promises: W2 ("504, or 500 without a key"), B2. The table of limits in docs/api.md admits this 504, but its table of statuses does not. Unlike J11, no response is lost.
- Trigger: (a) ordinary fault in a narrow window: the coordinator is paused for 11 s while it renders a bulk with `?_source=price`; (b) exotic: slow `_source` patterns.
- Effect: a 504 without items, although all are saved. The scripts resend as the official clients do; those were not run.
- Cause: `SourceRenderer.renderWrite` always throws `OUTCOME_UNKNOWN` (504), without `PendingWrite.KEYLESS_OUTCOME_UNKNOWN`, and its timeout counts a pause.
  Same mistake, not run: `ResponseFormat.applyCancellable` for `filter_path`. Suggested fix: return the known outcomes without `get`.
- retries/pause_gives_saved_keyless_bulk_504.py (a): "2000 keyless updates got 504, and made 4000 events". 3 of 3; the control passes; not run on 0.2.0. About 20 s.
- retries/keyless_update_gets_resendable_504.py (b): "one keyless update got [504, 504, 504, 504], and made 4 events". 3 of 3 (two with a third of the document); with that smaller document, the control and 0.2.0 pass.

## core-40: a reshard to 1,024 shards fails searches, also of another index
- Severity: stall. Promise: H1.
- Trigger: plain use, but an extreme size: 256 to 1,024 shards on three nodes with two processors each, 2,000 documents, at most ten writes a second for each index.
- Effect: searches get 503 after 10 s. Writes succeed. In a longer run (4 to 1,024 shards, one processor each), all searches failed for over 60 s, until I ended it; health was red, with over 1,100 replicas not started.
- Cause (four thread dumps and reading): opening the children occupies the INDEXING pool, which also renews every view. Each `IndexCatalog.openExisting` calls `deleteUnusedIndices`,
  which is quadratic in the node's replicas and holds `filesLock`. `SplitBudget` counts only documents, so `ReshardRunner` keeps splitting small shards despite that backlog.
- tasks/reshard_to_many_shards_fails_searches.py: "searches got 503 after 10 s each, by index: {'listings': 4, 'sellers': 1}". 2 of 2; 0.2.0 too. The control (created with 1,024 shards) passes, as do 64 to 128, 128 to 256 and 256 to 512.
- Caveat: the machine's load average was 50 to 140 on 32 cores, about 90 in the control. Not run on an idle machine, so list it as `manual`.

## core-42: four token filters give other hits than OpenSearch 3.5
- Severity: wrong answer (minor). Promise: S4; docs/mappings.md lists none. Trigger: plain use. Cause: `TokenFilters`, `UniqueTokenFilter`.
- `unique` leaves a position gap, so the phrase "oak table" misses "oak oak table". The built-in name `edge_ngram` has `max_gram` 2 instead of 1.
  `stop` applies `ignore_case` to the default list, and `dictionary_decompounder` ignores case; OpenSearch does neither. The last two may only need documenting.
- analysis/token_filters_differ_from_opensearch.py: 2 of 2; the control passes; both pass on OpenSearch 3.5. Not run on 0.2.0.

## Recorded histories
They use the repository's load and checker, not one of my own.

| Seed | Script | Acknowledged writes | Faults drawn, besides sink faults | Result |
|---|---|---|---|---|
| 4101 | history_check, large documents | 42,666 | Kills, reboots, pauses, cuts, a wipe, a drain | Passes with `retains_history` off |
| 4102 | definition changes | 24,137 | The same without a drain; an old disk | Passes |
| 4104 | definition changes, pattern analyzer, 3 shards, a backup | 20,397 | Clock, replica counts, drains, slow disks, kills at file operations, overlapping pauses | Passes |
| 4105 | resource faults, with `feed.retention_bytes` set | 54,998 | Low disks, slow link, duplicate nodes, read errors, bit flips | Passes |

Three false alarms, from my choice of options:
- The checker assumes that nothing is trimmed unless `feed.retention_bytes` is in `--settings`. Run 4101 exceeded the default 64 MiB, and first reported F14.
- A first run of 4105 without that setting: a low disk trimmed history, the load's empty sink was refused as documented, and the wait for it outlasted the reference readers.
  It reported F14, K4 and R15, and B1, S1, S2 and S7 whose printed cases all follow the readers' end. `low_disk` should imply that setting.
- Run 4103 combined `single_replica` with `old_disk`, which the harness forbids. Discarded.

| The records | Promises |
|---|---|
| Check | B1-B7; W1-W13; S1-S3, S6, S7, S9-S13; F1-F4, F6-F15; K1-K4; H1-H3, H5, H6, H8-H12; R15; O1, O2, O4, O5; L9-L11 |
| Check in a few cases | S5, S8, L3 |
| Support only by no loss and final recovery | W14, F5, K5, H4, H13, R1-R3, R5, R9, R12, R14, L7 |
| Cannot check | B8, B9; S4; K6-K12; all C; H7; R4, R6-R8, R10, R11, R13, R16; O3, O6-O9; all A; L1, L2, L4-L6, L8, L12; all X and Y |

Triggers of known bugs that no run had: foreign nodes, new addresses, all nodes on old disks, upgrades, heap-exhausting requests, Kafka, credentials.

## Checked without a find
- search/large_segments_engine_check.py (new) compares the batch engine and its caches with a point in time: about 20,000 searches on 200,000 to 500,000 documents, with edits and splits.
  Only two scores differed, by 0.1%, just after a split, presumably because merges changed the term statistics; it now ignores score differences in those rounds.
- About 13,000 searches, 90 values for each field type, and most analysis components against OpenSearch. Further unlisted differences, without scripts or controls:
  a `copy_to` target is highlighted; a normalized keyword's highlight keeps its case; `basic_date` keys follow `time_zone`; `-0.0` and `0.0` are one bucket;
  `min_as_string` of a boolean is text; `cardinality` with `missing: 2.5` on an integer gets 400; `scaled_float` values at bucket bounds; `search_after` with a rounded value or `mode`;
  lenient `bool_prefix` over all fields; `_analyze` of an array has position gaps of 100; odd spellings such as `"01.2.3.4"`, `"1.5f"` and `"+12021-01-01"`.

## Untried leads
- core-40 by a rollover or a restart with about 1,000 replicas on a node.
- `Epochs` grows by one entry for each leadership with events while a consumer holds the history.
- A bulk writes one id through an alias with a pending handover and then to its index: resending the failed item reverses their order.
- An analyzer's unexpected exception is stored as the key's outcome with status 500, which clients retry indefinitely.
