# backup-3: a consumer that moves during a backup fails every restore

Found by a model tester of backup and restore.

Consumers were listed at the end of each index, so one that was created again on another index was in the manifest twice.

They are now listed at the start, after the aliases. For existing backups, a restore keeps only the last entry of a name; no test covers that part.
The test is `RestoreIT.aliasSwitchDuringABackupIsNotRecordedInPart`. The cost: a consumer that is created during a backup is not in it.
