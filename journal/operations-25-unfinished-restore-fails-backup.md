# operations-25: an unfinished restore makes every default backup fail

Found by a model tester of operator's tools.

`backup` listed the unfinished index, and exited on its 409. A single pattern now omits that index, as a search does, and prints its name.
It has accepted no write. `RestoreIT.backupOfAPatternOmitsAnUnfinishedRestore` shows it. It costs one request for each index.

**Remains:** health is green during an unfinished restore.

`green_during_unfinished_restore.py` shows the remaining case, and is an expected failure.
