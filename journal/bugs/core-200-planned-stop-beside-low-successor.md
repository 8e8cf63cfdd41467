# core-200: a planned stop beside a full voter did not hand over if the successor was below 512 MiB

Found by a model tester on real processes, with `disks/planned_stop_beside_low_successor.py`. It was a gap in e7d57cc6; 0.4.0 fails too.

- **Symptom.** n2 is full and lags, n1 has 400 MiB, and n0, which therefore leads every shard, gets SIGTERM. Gets, searches and feeds get 503 until it returns. Nothing is lost.
- **Cause.** `Leader.startTransfer` refuses a successor that is less fit than the leader, and `ReplicaHandle.prepareStop` then returned at once.
  It also returned if a transfer was in progress, and never repeated one that timed out.
- **Fix.** A replica that is about to stop reports the lowest fitness, `BLOCKED`, which every release reads. Any voter may then take over, and none returns the leadership.
  `prepareStop` repeats the transfer until a later term has committed. Among successors below 512 MiB it chooses the one with the most space; before, a full one could win the tie.
- **Test.** `DiskFaultTest.stoppedLeaderHandsOverToALowDiskBesideAFullOne` fails without the fix. The script and its control pass. No test covers the repetition or the tie.
- **Cost.** A stop beside a voter below 512 MiB can take its full 3 s where a refused transfer ended it at once.
- **Rejected.** A flag that makes `startTransfer` ignore fitness: `transferIfStalled` on n1 would return the leadership to the stopping node.
