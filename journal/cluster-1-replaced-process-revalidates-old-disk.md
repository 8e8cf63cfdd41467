# cluster-1: replaced process revalidates old disk

Found by a model tester of node identity, on real processes. **Open**. The fix of [identity-3](identity-3-refused-copy.md) caused it.

- **Symptom.** A hung node's disk is copied on its machine and gets `trust-disk`, the hung process stops last, and the node starts at its former path beside a peer that missed all that: writes since the copy vanish.
- **Cause**, read in the code. `MarkerRenewer` runs when the process resumes, and overwrites `DISK_ID.latest`, although the copy has voted.
- **Test.** `replaced_process_revalidates_old_disk.py` is an expected failure.
