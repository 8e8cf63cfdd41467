# operations-10: a restore indexes old documents under the latest mappings

Found by a model tester of operations.

## Symptom

After a changed `ignore_above`, `copy_to` or `coerce`, queries found a document in the source but not in the restored index.

## Cause

`MappingHistory` is a part of each shard's state, and the backup did not have it.

## Fix

After the last page, the backup reads the history from every leader. A period ends at a sequence number of one shard, and the restore
can have other shards, so `RangePeriod` has an end for each hash range. `ImportMappings` logs the periods before the first page. They get the
definition versions 1 to n and the index starts at n + 1, so the periods of a restored index merge in order in its own backup.

## Test

`BackupTest.restoredDocumentsKeepTheMappingsOfTheirSourceShards`, and `RestoreIT.documentsKeepTheirMappingsThroughTwoRestoresWithOtherShardCounts`.

## Cost

Manifest version 2, a shard command, and version 4 of a restored shard's definitions, all from feature level 2.

## Rejected options and remaining cases

- A history in every page would repeat whole definitions. It only grows within a generation, so one read at the end covers all pages.
- Replaying each definition between groups of pages needs one pass over the backup for each period, and new sequence numbers.
- **Remains:** a backup of a released build or of feature level 1 has no history, so nothing can recover it. It restores under the latest mappings.

Since 0.4.0, `restore` stops first if those mappings omit a value; see [first-level-backups](../first-level-backups.md).
