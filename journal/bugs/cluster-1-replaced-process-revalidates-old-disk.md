# cluster-1: replaced process revalidates old disk

Found by a model tester of node identity, on real processes. The fix of [identity-3](identity-3-refused-copy.md) caused it.

- **Symptom.** A hung node's disk is copied on its machine and gets `trust-disk`, the hung process stops last, and the node starts at its former path beside a peer that missed all that: writes since the copy vanish.
- **Cause**, read in the code. `MarkerRenewer` runs when the process resumes, and overwrites `DISK_ID.latest`, although the copy has voted.
- **Fix.** The renewal is undone, with its test, `RestartMarkerTest.runThatOutlastsStartsOnACopyStaysCurrent`. Ending the renewal after a pause was rejected on paper: a process that is only cut off never pauses.
- **Cost.** identity-3 was open again, until its [second fix](identity-3-refused-copy.md#fix). It stalled writes, but lost none.
- **Test.** `replaced_process_revalidates_old_disk.py` passed its one run: the old disk refuses the write. No Java test was added, and CI does not run the script.
