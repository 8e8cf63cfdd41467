# Stalls of the suspect rule

## Problem

The rule for old disks has one intended price: with one replica lost, a reboot of a second stalls the shard. Four other situations also needed `trust-disk`, or could not recover at all. Two came from [simulator seeds](cluster-simulation.md#two-stalls-of-the-suspect-rule), which we reproduced at 4c83f0a, and two from reading the code. Seeds shift with every change, so each now has a scripted test, and each test failed before its fix.

## A copy that always ended too early

Seeds 65219 and 103129. A replica crashes during the install of a copy that ends at entry P, and both peers reboot. It needs a copy up to P. The peers hold P, but know only their applied entries to be committed, and their election waits for the replica.

| Option | Outcome |
|---|---|
| The `COPYING` replica votes, as if its log ended at P | It would be a new kind of Raft participant, without a log, and the argument for suspects would have to cover it. |
| A copy includes uncommitted entries | The old data may be dropped only because the copy's last entry is committed. |
| **The request for a copy names P, and the source commits up to it** | Chosen. Voting does not change. |

It is safe because P was committed when the first copy was exported, and a log that holds P's term and index holds the same prefix. A late split already commits entries in this way. It is live because a majority without this replica made P durable, and at most one of those has an old disk. A source that lacks P refuses. The pause after a failure was per shard, so that source could have won every retry; it is now per source. `CopyTest.interruptedInstallCompletesWhileBothPeersAreSuspect` runs with no old disk, and with either peer rolled back.

## A new shard on outdated disks

Seeds 35183 and 78792. The earlier analysis blamed the order of the override. The trace of 35183 suggests an earlier cause, which `NewShardStallTest` confirms: the request waits while the metadata group is stalled, and the new leader places it before any heartbeat arrives, on the disks and runs that it knew before the faults. An index that is created on two just-wiped nodes has the same cause.

| Change | Why it is safe |
|---|---|
| The leader asks every live node for its disk and run after the request arrives. Nodes that do not answer get no replica. | The answer precedes the creation of the index, so that run cannot have had a replica of it. |
| A member that is created after a process restart is no longer suspect. The log store keeps a continuity id, which changes only when a start cannot prove the disk current. | With an unchanged id nothing was rolled back, so a member with neither log nor tombstone never existed. |
| `trust-disk` covers members that the same run creates later. | The operator has declared that the disk lost nothing, which gives the same conclusion. |

The probe must be the leader's. One by the receiving node would be as old as the request. Waiting for the next heartbeats instead would add up to half a second to every creation. If too few nodes answer for a majority of the replicas, the creation fails with 503; otherwise one slow second could produce an index with a single voter.

**Wrong guess.** A first version still gave silent nodes a minority of the replicas, to keep three voters on three nodes. Seed 393 of the next 500 placed a shard on a silent, wiped node, and rebooted a second. Such a shard now starts with two voters, which [is safe](two-voters.md), and grows when the node returns.

## A node that missed a creation and a split

The children's routes forgot the initial members, so the node never created its replicas, and a reboot of another member stalled a shard that had lost no disk. The routes now keep them. The node creates each child as a vacancy: identity 0, no log, no vote. Any peer supplies the copy, without a leader.

It is safe under the same conditions as any initial member: the same disk, no local replica of the range, no tombstone, and suspect unless the disk is known to be continuous. Creating the original shard and splitting it late was the alternative; that fails once the node holds a newer replica of one child.

## What no rule can fix

Suppose that, after a shard is placed on A, B and W, W is wiped and A reboots without a replica. A and B then look exactly as they do in this other history: A and W created their replicas, acknowledged a write while B was cut off, and then W was wiped and A rolled back. Any rule that starts the shard in the first history starts it in the second, and silently drops the write. The same holds for two wiped nodes. Only a record elsewhere could separate the two, for example if every new shard refused writes until the metadata group had logged its start. That would put the metadata group on the path of the first write, for a window of milliseconds, so these cases stay with the operator.
