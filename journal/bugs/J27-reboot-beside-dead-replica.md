# J27: one replica is dead and a second reboots, and the shard stalls

Found by review, as [suspect-stalls](../suspect-stalls.md) records. **Open**, because waiting is the only safe answer.

Let A be dead, B rebooted, and C running. In one history, A and B acknowledged a write while C was briefly cut off, and B then returned from a snapshot of its volume from before the write.
In another, there was no write, and B only rebooted. B and C have the same disks and memory in both, and get the same messages. A rule that elects a leader in the second history does so in the first, and loses
an acknowledged write to the fault of one disk. Only A, or an operator who knows B's history, can tell them apart; `trust-disk` is that statement.

The [fingerprint](identity-1-trusted-copy.md) proves that a directory is a copy, but not that it is none, so it cannot end the wait.

`reboot_beside_dead_replica_stalls.py` is an expected failure.
