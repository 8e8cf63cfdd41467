# identity-1: the original of a trusted copy votes as current

Found by a model tester of the fixes for node identity. **Open.**

## Symptom

n1 is down. n2's current disk is copied to another machine and gets `trust-disk` there. It acknowledges 20 writes with n0. Both stop. n1 starts,
and so does n2 on its first machine, which has not rebooted. They elect a leader, and all 20 writes are lost.

## Cause

The original still has a valid marker, so only a peer can refuse it. The argument of [operations-2](operations-2-copied-disk.md) needs q other
voters to record a successor before it votes. `trust-disk` exists to skip that wait, so n1 has no record.

## Why it is open

No fix keeps both promises: that `trust-disk` lets n0 and a current disk write without n1, and that a majority on current disks serves after
a restart of its processes. Copying writes nothing on n2's first machine, and n1 is down until n0 and the copy have stopped. The disks and memory
of n1 and the original are therefore those of a history without a copy, in which n2 restarted and n0 failed. There they must elect a leader.

No option was built. Each was rejected on paper:

| Option | Why not |
|---|---|
| A clean stop deletes the marker | With one node down, every restart would stall its shards. A killed process can be copied too. |
| The marker expires | The same cost after any longer stop, and a quick move is still not detected. |
| The original detects the copying by atime | Backups read the files too, while block snapshots and `noatime` leave no trace. |
| The trusted copy replaces the original's replica ids | n1 and the original never receive that membership. |
| `trust-disk` refuses a node whose address has changed | It would refuse the disk of a destroyed machine, and a rebooted node with a new address. A copy can also keep the address. |

The last could be a confirmation instead: the manifest would store the machine's id, and after a change `trust-disk` would require the operator
to state that the original is gone. That needs a new format and a new parameter, and still depends on the operator.

Deleting the original directory, or rebooting its machine, prevents the loss. The recovery manual now says so.
