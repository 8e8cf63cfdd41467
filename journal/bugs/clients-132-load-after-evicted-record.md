# clients-132: a file is loaded again after its record was evicted

An index keeps 1,000 records of loads. `DerivedIdPlanner` took a missing record for a new file, although the file's documents were still there.

| Second load | Wrong result |
|---|---|
| `--restart --append --allow-duplicates`, with another `--date-format` | Every `create` conflicted and counted as unchanged, so the misread dates stayed. |
| `--append`, for a bulk file with items with and without ids | The offered file of new rows held the items with ids, and loading it reverted later edits. |
| `--id-field` | The rows were doubled. |

| Option | Verdict |
|---|---|
| Keep all records | The cluster state would grow without a bound. |
| Trust the local checkpoint | It does not help from another state directory, and a restart from there outdates it. |
| Get the ids of some rows | It misses a file whose sampled documents were deleted, or which is read with another delimiter. |
| Let `--restart` replace every document | It reverts edits, which a restart with equal options keeps. |
| **Search for the prefix of the file's ids, and refuse** | Chosen. The documents are the evidence, and cannot be evicted. |

The search sorts by `_id` after the prefix, with `size` 1. A file with its own ids pays for it only in an index that has records. Without the record
the options are unknown, so only the comparison of rows without ids is still allowed.

The fix exposed another guess. A record counted as "all rows were rejected" if its rejected rows equalled the file's row count, but that count
depends on `--skip-lines`. The same search now confirms it.

## An index without records

A tester, which is a model, showed with `load/id_field_doubles_rows_after_deleted_record.py` that the fix was partial. It assumed that an index without records had never had one, but the loader
itself advises deleting a record, and level 2 keeps none. `--id-field` then made 800 documents of 500 rows. Each new load of a file with ids now refreshes the index, and searches it if it has documents.
The test is `LoadRepeatIT.anIdFieldIsRefusedAfterTheOnlyRecordWasDeleted`.
