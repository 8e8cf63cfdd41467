# limits-4: a refused alias request failed the metadata group

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

**Symptom.** After a request to remove three missing aliases with names of 7,000,000 characters, no index could be created, also after a restart.

**Cause.** The leader logs each rejection with its reason. Jackson writes strings of any length but reads only 20,000,000
characters, so every replica took the entry for corrupt.

**Fix.** A `Rejection` cuts its reason to 4,000 characters, also when it is read. `Codec.ofJson` reads strings of any length, so a
log that already holds such an entry opens. Commands keep the limit, because nodes of 596f9e9 must read what they store.

**Test.** `MetadataImageTest.longRejectionIsCutAndOneLoggedByAnEarlierReleaseIsRead`. A real node of 596f9e9 that had logged
such an entry created indices again after the upgrade.

**Cost.** A longer reason loses its end.
