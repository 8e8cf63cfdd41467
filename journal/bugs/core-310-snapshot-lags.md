# core-310: a snapshot is unfinished after the simulator's faults have ended

**Open.** Of the seeds 900,001 to 901,000 with search replicas, and 901,001 to 903,000 without, only 900,313 failed at 273cb920. It violates `PROGRESS_AFTER_HEALING`:
a pull consumer's snapshot is `WAITING_FOR_CONSUMER`, with 23% of the hashes left and 170 events behind. Its oldest unread event is 1.6 s old, so it may be slow instead of stuck.

The cause was not traced, and no fix was tried. `ClusterSimulationTest.snapshotOfSeed900313Finishes` is expected to fail. Any change of the code can change what that seed does.
