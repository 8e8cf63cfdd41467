# backup-2: an alias moves during a backup, and a retry after the restore writes again

Found by a model tester of backup and restore.

The fixes of operations-5 and operations-11 caused it. The aliases date from the start of the backup, so they name the first index, and
no history listed the second one, which held the outcome. The wrong assumption was that such a write could count as lost.

The history of a moved alias now lists its current write index too. The metadata leader drops that entry if the index still is the write index.
The test is `RestoreIT.aliasSwitchDuringABackupIsNotRecordedInPart`. There is no cost.
