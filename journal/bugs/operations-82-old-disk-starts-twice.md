# operations-82: peers do not detect an old disk that has started twice

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A volume snapshot is restored with a reboot, and the node is restarted once before its peers are back. Health is green, and 14 of 30 acknowledged
  writes to an index without replicas get 404. With one start, the peers detect it. Release 0.4.0 detects neither case.
- **Cause**, read in the code. `IdentityAdmission` compares the replaced run's number with that of the current run, which each start raises. It needs the number
  of the disk's last run under the replaced continuity id.
- **Fix.** None was tried.
- **Test.** `identity/old_disk_that_starts_twice_is_admitted.py` is expected to fail.
