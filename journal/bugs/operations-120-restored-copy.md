# operations-120: after one backup of an index and its `--as` copy, the copy no longer applies a lost write

A model tester found it on real processes.

- Severity: low (the write stays in the former index, as after an ordinary switch).
- Promise: O5; docs/backup.md ("A retry of a lost write is applied ... also through an alias that has moved from the source to its restore").
- Trigger: `restore --as`; a keyed write to the source; backup and restore of both; move the alias to the copy; retry.
- Cause: `RestoreSource.isSiblingOf` makes `supersedes` false in both directions, because the backup does not keep which of the two is the copy.
- Script: `backup/restored_copy_no_longer_applies_lost_write.py`; 2 of 2 runs, and the control passes. 0.4.0 passes, so it is a regression.
- `VIOLATION: the retry got 201 from index listings-1, and a get through the alias 404`
- Fix: of two indices from one backup, a copy supersedes the original, as it did in the source cluster.
- Test: `RestoreLineageTest`, which failed without the fix. Cost: none.

## Two restores in one backup

If both indices were restores already, the backup did not say which was the later one, and the retry got its first answer.

- Fix: from feature level 4, a backup records how many indices each restored index supersedes, as `superseded_count`. Of two indices from one backup, the one with the higher count supersedes the other.
- Rejected on paper: the creation time in the source cluster. A second restore of both replaces it with one that follows the order of their names.
- Tests: `RestoreLineageTest.twoRestoresKeepTheirOrderAfterOneRestoreOfBoth` and `backup/copy_of_restored_index_does_not_apply_lost_write.py`. Both failed without the fix.
- Cost: one number in the manifest and in the index's metadata. A backup from below level 4 lacks it, and keeps the bug.
  `backup/copy_of_restored_index_does_not_apply_lost_write_at_level_3.py` shows that, and is expected to fail.
