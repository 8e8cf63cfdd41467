# suspects-14: a stale external version revives a document a day after its deletion

Found by a model tester, on a real process whose clocks ran 800 times as fast.

- **Symptom.** A document was deleted with the external version 9. Version 8 got 409 for a day, and then 201 with a `create` event.
- **Cause.** Every tombstone was forgotten after 24 hours. The manual said so, and OpenSearch forgets one after `index.gc_deletes`, by default 60 s.

| Option, on paper | Result |
|---|---|
| One floor for all forgotten tombstones | Versions of different documents are not comparable; see [J10](J10-undated-key-after-retention.md). |
| Keep every tombstone | Expiry alone would add 5 million rows a day, also for users without external versions. |
| A longer period, or a setting | The same wrong answer, later. |
| Keep the tombstones of deletes with an external version | Chosen. The row is smaller than the document that it replaces. |

- **Fix.** From feature level 4, such a delete has its own log tag, and its tombstone has the highest possible age. Stores, repair and backups need no new form; a restore keeps that age.
- **Tests.** `BackupTest.tombstoneOfAnExternalVersionIsPermanentFromTheFourthLevel`, and `writes/stale_external_version_revives_deleted_document.py`.
- **Cost.** One row for each id that is deleted with an external version, on each replica and in each backup, until the id is written again. A source that reuses an id with a lower
  version got 409 for a day, and now always does: that request equals a stale one.
- **Limit.** A delete without a version, an expiry, and any delete below level 4 still keep the version for 24 hours. A document does not record whether its version is external.
