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

## After an expiry, or a delete without a version

Those still kept the version for 24 hours, because a document did not record that its version was external. The record, the document and the tombstone now carry the id's last external version,
which replaces the special age. Writes without a version pass it on, and such a tombstone is never forgotten.

A flag was rejected on paper. After version 5, an update and a delete, the tombstone has version 7, and would refuse the database's versions 6 and 7 for good. It now guards 7 for a day, as before, and then only 5.

- **Tests.** Two cases of `BackupTest` fail without it. `ExternalVersionTest` covers the two periods, and the script takes `--without-version`.
- **Cost.** From level 4, up to 9 bytes in each record and row of such an id, and one row for each that expires: 5 million a day if every listing has an external version. A backup page with one has version 3.
- **Remainder.** A version that was written below level 4 is not marked as external. `upgrade/external_version_of_level_3_is_forgotten.py` is expected to fail.
