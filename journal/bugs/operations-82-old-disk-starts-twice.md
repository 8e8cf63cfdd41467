# operations-82: peers do not detect an old disk that has started twice

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A volume snapshot is restored with a reboot, and the node is restarted once before its peers are back. Health is green, and 14 of 30 acknowledged
  writes to an index without replicas get 404. With one start, the peers detect it. Release 0.4.0 detects neither case.
- **Cause.** Both sides compared the replaced run's number with that of the current run, which each start raises. The peer did not ask, and the node could not have answered.
- **Fix.** A start that ends a continuity id stores its last run number in `log/ended-continuities`, before it replaces the manifest. Its handshake names that run's id.
  A peer asks every process with a new continuity id that does not name the run which the peer last saw, whatever its number.
- **Rejected on paper.** Keeping the number in `metadata/runs`. That file is written later in a start, so a node that fails in between would hide one more run at each attempt.
  Adding it to the manifest would prevent a rollback to 0.4.0, because the log opens before the level is known.
- **Also changed.** A handshake names only the last 256 superseded ids. An id that the node already knew was not moved into them by a comparison, so the refusals could not have ended. Read in the code.
- **Tests.** `OldDiskTest.isolatedStartsDoNotHideASnapshot`, and `identity/old_disk_that_starts_twice_is_admitted.py`.
- **Cost.** One small file write and one more superseded id for each reboot. A peer that missed the last run before a reboot needs a second handshake.
- **Limit.** A memory snapshot keeps its continuity id, so it still passes if it restarts more often than the lost history did before it meets a peer.
