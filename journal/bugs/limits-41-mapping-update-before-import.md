# limits-41: an early mapping update changed how restored documents are indexed

- **Found by:** A model tester, on real processes, once. It repeated in one of two attempts with the same timing.
- **How it showed:** A `PUT _mapping` directly after a restore had created its index made 10,000 restored documents searchable by the new field.
- **Cause:** A shard records a replaced definition only if it has used a sequence number under it. The restore raises the sequence
  number two steps after it creates the index, so an update in between left no record of the backup's definition.
- **Fix:** After the import has begun in every shard, the restore reads the latest definition. If that is no longer the backup's, it
  imports the backup's as one more period. The command for that exists, so the fix works at every feature level.
- **Rejected:** A 409 for the update, as a rollover gets. It would also refuse later updates, which work, and updates of a pattern.
- **Test:** `RestoreMappingsTest`, and `backup/early_mapping_update_indexes_restored_documents.py`.
- **Cost:** One read of the metadata for each restored index.
