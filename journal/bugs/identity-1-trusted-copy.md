# identity-1: the original of a trusted copy votes as current

Found by a model tester of the fixes for node identity.

## Symptom

n1 is down. n2's current disk is copied to another machine and gets `trust-disk` there. It acknowledges 20 writes with n0. Both stop. n1 starts,
and so does n2 on its first machine, which has not rebooted. They elect a leader, and all 20 writes are lost.

## Cause

The original still has a valid marker, so only a peer can refuse it. The argument of [operations-2](operations-2-copied-disk.md) needs q other
voters to record a successor before it votes. `trust-disk` exists to skip that wait, so n1 has no record.

## Why the original cannot be stopped

No fix keeps both promises: that `trust-disk` lets n0 and a current disk write without n1, and that a majority on current disks serves after
a restart of its processes. Copying writes nothing on n2's first machine, and n1 is down until n0 and the copy have stopped. The disks and memory
of n1 and the original are therefore those of a history without a copy, in which n2 restarted and n0 failed. There they must elect a leader.

These options were rejected on paper:

| Option | Why not |
|---|---|
| A clean stop deletes the marker | With one node down, every restart would stall its shards. A killed process can be copied too. |
| The marker expires | The same cost after any longer stop, and a quick move is still not detected. |
| The original detects the copying by atime | Backups read the files too, while block snapshots and `noatime` leave no trace. |
| The trusted copy replaces the original's replica ids | n1 and the original never receive that membership. |
| `trust-disk` refuses a node whose address has changed | It would refuse the disk of a destroyed machine, and a rebooted node with a new address. A copy can also keep the address. |

## Fix

`trust-disk` itself is the step that makes two directories current, so it now refuses a copy. Each start leaves an empty file in `log/` whose name is a digest of
its own inode number and creation time, and of the machine's id. A suspect start that finds a wrong name creates `log/copied`. While that file exists and a
replica is suspect, `trust-disk` gets a 409 that states both conditions: the original has not run since the copying began, and never starts again. Deleting the
file confirms them, so the disk of a destroyed machine can still be trusted. It needs no new format or parameter, and 0.2.0 ignores both files.

## Tests

`CopiedDirectoryTest`. The 409 broke the set-up of two scripts. `moved_and_trusted_node_returns.py` now accepts it, and then requires that no write is acknowledged.
`replaced_process_revalidates_old_disk.py` deletes the named file, and goes on as before.

## Cost and limit

Trusting a moved disk takes one more step. An operator who confirms and then starts the original still loses the writes, by the argument above. So does one who
trusts a clone of a whole machine, with its inodes and machine id, which nothing distinguishes from a reboot.
