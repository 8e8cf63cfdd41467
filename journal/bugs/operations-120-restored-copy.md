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
- Remainder: if both were restores already, the backup does not say which is the later one, and the retry gets its first answer.
