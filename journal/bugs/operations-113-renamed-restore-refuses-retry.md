# operations-113: a bulk's retry gets a 422 after `restore --as`

A model tester's recorded history (`history_check.py --backups 1`, seed 7108) reported it as its only violation, for 103 items. Release 0.4.0 does the same.

- **Cause.** The index name is part of a bulk's digest, so the retry under the new name counted as another bulk that shares the key. Each item got its first answer in `error.earlier_result`.
- **Fix.** From level 4, a restored index records its name in the backup. While it retains the restored outcomes, a bulk that names it is first looked up with the digest under that name.
- **Rejected on paper.** A digest without names would change the stored outcomes, and miss those in existing backups.
- **Tests.** `RestoreTest.bulkIsARetryUnderTheNewNameOfItsRestoredIndex` fails without the fix. `backup/renamed_restore_refuses_retry_of_bulk.py` passes.
- **Cost.** One more read for each bulk with a header key to such an index, for twice the retention.
- **Remainder.** Only the last name is recorded, so the 422 remains after a second restore, and below level 4. `backup/second_renamed_restore_refuses_retry_of_bulk.py` is expected to fail.
