# J12: an update commits a leader's wrong value on every replica

Known from the design ([wrong-values.md](wrong-values.md#updates)). **Open. No fix was built.**

The trigger is a stored value that is wrong under a valid checksum. That entry's tests found no crash or damaged file that produces one, so it takes
a forged store, or a process that computes wrongly.

| Option, on paper | Result |
|---|---|
| Followers compare the before image when they apply an entry | The entry is committed by then, and its event is in the feed. |
| The leader confirms each value with a second replica before it evaluates | Covers a wrong store, for one more round trip and read per write. Two live replicas that differ must refuse. |

Neither covers a leader that computes wrongly, which can alter the merged document after any check. That is a Byzantine fault, which Raft does not tolerate.
