# identity-9: a rebooted node serves no sole replica while the metadata group is down

Found by a model tester of the second fix of [J9](J9-undetected-old-disks.md), which caused it. **Open**, as the cost of that fix.

- **Symptom.** Two nodes lose power, and one returns. Its shards with `number_of_replicas: 0` wait for the other node or for `trust-disk`. Release 0.2.0 served them.
- **Cause.** A suspect sole voter waits until its route is confirmed.
- **Why it stays.** The node sees the same if its volume was restored from before the shard moved or gained replicas, and its peers are down or cut off. Serving then gives old answers, and acknowledges writes
  that are later lost. Undoing the fix would exchange this stall, which health explains and one command ends, for that silent loss.
- **Test.** `rebooted_sole_voter_needs_metadata.py`.

## Why no fix exists

Take two histories. In the first, a sole voter loses power at time T. In the second, its volume is copied at T, the shard moves to the peer and
takes writes, and the copy is restored with a reboot. With the peer unreachable, the node starts with the same bytes and gets the same messages in
both. Any rule therefore serves in both or in neither.

| Option, on paper | Why not |
|---|---|
| A durable marker on another volume | A snapshot of the whole machine restores it too, and a container has no such volume. |
| A promise on the disk that the membership stays for some hours | It depends on the clock of a restored machine, and each drain or new replica would wait that long. |
| Serving only reads | They may be old, without a mark. |

It stays as a limit. With three nodes and the default replicas, no group has one voter.
