# operations-25: an unfinished restore makes every default backup fail

Found by a model tester of operator's tools.

`backup` listed the unfinished index, and exited on its 409. A single pattern now omits that index, as a search does, and prints its name.
It has accepted no write. `RestoreIT.backupOfAPatternOmitsAnUnfinishedRestore` shows it. It costs one request for each index.

Health was also green, because `HealthEvaluator` ignored `restoring`. Such an index's shards are now yellow, with the remedy as their problem.
Red was rejected, because a routine `restore --as` would raise the alert for an outage. `RestoreIT.healthIsYellowUntilARestoreFinishes` shows it.
A wait for green now also waits for restores.
