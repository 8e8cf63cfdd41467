# backup-7: the restore of a long mapping history gets 413

Found by a model tester of backup and restore.

The fix of operations-10 caused it: the first request of a restore held every period, each with whole settings and mappings.

Each period now has its own request, `_mappings`, which is about as large as one definition.
The test is `mapping_history_fails_restore.py`, which CI does not run.
