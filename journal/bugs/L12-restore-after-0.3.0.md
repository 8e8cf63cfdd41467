# L12: a backup that 0.3.0 had restored repeated its events at the next restore

Found by a model's review of the documented limits of release 0.4.0.

- **Symptom.** It was read in the code: the sink gets the restored events a second time.
- **Cause.** Release 0.3.0 stores no marker, and the sink protocol cannot list the cursor of its consumer.
- **Fix.** At level 4, the restore of a backup from level 2 treats a missing marker as a doubt, and asks for `skip` or `replay`. An option of `restore` would
  work at every level, but would also stop the restores whose sink has passed all events, or whose consumer is never resumed.
- **Tests.** `RestoredEventsTest.backupThatCanHaveBeenRestoredWithoutAMarkerNeedsADecision`.
- **Cost.** A new field in the cluster state, and one `replay` at the first restore of such a backup. Below level 4, the bug remains.
