# Failover at the client

## Problem

When a leader is killed, frozen or cut off, no write should wait for more than a second, and no search should fail. `bench failover` had measured 0.72 s for a kill and 3.0 s for a freeze at light load, and 7.6 s and 9.3 s at 1,500 edits/s on 8 cores. It had no partition, and nobody had looked for the causes.

The roofline is the election timeout. The first of two followers times out after 300 to 500 ms; the election takes two round trips and an fsync, and coordinators probe every 40 ms. That is about 350 ms at the median and 550 ms at worst.

## Separating the protocol from the machine

`FailoverTest` runs whole nodes in virtual time, with open-loop writes and searches through the surviving nodes. The table has the slowest write of each of 100 seeds per fault, as median and maximum. A change of the workload changes what a seed does, which is why the first two rows differ.

| Build | Killed | Frozen | Cut off |
|---|---|---|---|
| Before | 285, 686 ms | 285, 644 ms | 284, 1,403 ms |
| Before, with searches spread over the rows | 323, 725 ms | 284, 723 ms | 285, 644 ms |
| With the postponed campaign | 285, 525 ms | 284, 523 ms | 285, 644 ms |

No search failed, and the slowest took 155 ms. So the protocol was not the cause of the 3 s.

**The 1,403 ms were two split votes in a row.** A follower granted a pre-vote and timed out itself 1 ms later. Both won their pre-votes, and each voted for itself. The existing tie-break covers only replicas that are both pre-candidates already. A replica that grants a pre-vote in its last tick now waits one more. It does so once per timeout; otherwise a candidate that never hears the answers would block every election.

## What the real processes showed

All on one 8-core virtual machine, with three nodes, the queue and the driver. The figure is the slowest write.

| Build | Load | Killed | Frozen | Cut off |
|---|---|---|---|---|
| Before | 1,500 edits/s, 300 searches/s | 16,892 ms | 3,310 ms | |
| Before, with the partition added | 400 edits/s, 50 searches/s | 498 ms | 2,325 ms | 1,764 ms |
| After, two rounds | The same | 468, 524 ms | 847, 835 ms | 614, 914 ms |
| After, two rounds, with a warm-up of 60 s instead of 30 | 1,500 edits/s, 300 searches/s | 5,763, 993 ms | 1,247, 1,486 ms | 1,315, 1,036 ms |

The goal is met at the light load, where no request failed. It is missed at the heavy one, where 225 and 43 requests failed in the two kill phases; those that the report names are searches that timed out. The last row also has other speed work in it.

**The freeze was slow in the driver.** It gives up on a node after 400 ms and avoids it for 2 s. A write at a healthy coordinator that waits for the election also takes about that long, so soon all three nodes were avoided, and each retry had one chance in three of going to the frozen node again. A request now tries every node before it returns to a silent one, which bounds it at two timeouts. Any client with a timeout near the election timeout needs the same rule. The server's changes were in the same build, so their share of this gain is not known.

**The large figures are saturation.** At 1,500 edits/s the nodes kept 7.2 of the 8 cores busy; in a similar run, over 2 cores were still compiling 45 s after the load began. Healthy nodes then miss the 400 ms, and the retries keep them there: the first row had 69,277 of them. Its logs also showed nodes losing the metadata leader for 5 s before any fault. Heartbeats and leader probes shared their I/O threads with searches and writes, and now have their own. That change was not measured alone. A kill is the worst case here, probably because the restarted JVM compiles and replays on the cores of the survivors; separate machines were not tried.

## The partition

| Option | Outcome |
|---|---|
| Firewall rules | Need root, and differ between systems. |
| A switch in the transport | Test code in the product. |
| One proxy in front of each node | It must parse the handshake to know the sender, which TLS hides. |
| **One proxy for each ordered pair, given to each node as its seed addresses** | Chosen. A cut link holds its bytes and reports no error. Clients still reach the node. |

This found a small defect by reading: a seed's configured address is meant to stand, but the metadata leader overwrote it at each publication.

## Needless elections

Three nodes on the same machine served 60 s of saturating searches from 256 connections (3,809/s, 7.3 cores busy) with 500 edits/s, and 60 s at half that rate. `cedarline_leader_terms_total` stayed at one for each of the 8 shards. Thirty minutes were not run.

## Not changed: metadata changes wait 2 s for a dead node

For 3 s after a node dies, a metadata change waits for that node's 2 s lease, so that a node that was only paused cannot serve an older state afterwards. Ordinary writes do not wait; one that adds a field or creates an index does.

| Option | Why not |
|---|---|
| Count the lease from the node's last heartbeat | Saves little just after the death, and needs the leader to track every other renewal too. |
| Take a refused connection as proof of death | A firewall refuses too, while the node keeps serving. |
| A shorter lease | Requests wait for a renewal whenever a heartbeat is late, which is under load. |
