# Replica identities, copies and late splits

## Problem

A replica that loses its data must not return under its old identity, and a lagging one must catch up after the log is trimmed, across splits, with no leader if need be. The failures in other systems (a rebuilt replica without history, a split that erases a vote) all sit in these paths. The options below were compared by working through failure schedules, not by measurement; the numbers come from the tests at the end.

## Who may create a replica

| Option | Outcome |
|---|---|
| The leader pushes a copy to any member that needs one | Rejected. A wiped voter looks like a lagging one, and returns without its votes. |
| The leader creates only learners | Rejected. A deposed leader still sees a promoted and since wiped voter as a learner. |
| Durable tombstones for every identity | Rejected as the general rule. A wiped disk loses them too. |
| The target asks to join, and holds the identity only in memory until the install | Chosen. No message and no disk state can create it twice. |

The number is the index of the entry that adds the learner. That gives the deletion proof for free: an applied membership at or after that index which lacks the replica. The cost is that a target that restarts during a copy needs a new identity. The staged files are keyed by the source's session instead, so the copy still resumes: after a crash 6 s into an 8 s copy of ten chunks, at most four are requested again.

Initial members cannot work this way: a power loss right after an index's creation would leave its shards without a majority for good. They are bound to a disk id, get a tombstone on deletion, and start suspect if the node has restarted since.

## Replacing an existing replica's data

The first idea was to have no such path, and let the controller replace a follower that is behind the trimmed log. That needs a majority without the follower. With one node dead and one lagging, a live majority would stall.

So the follower keeps its identity. A redo record for a crash during the install turned out to be unnecessary. The old data is dropped only if it lacks the copy's last entry; that entry is committed, so a majority without this member holds everything dropped. It is enough to remember identity, term and vote (a `Vacancy`), and to fetch a copy again. The same record holds the sibling's range when a node replaces a parent with a copy of one child.

A vacancy that survives a restart is always suspect. The log store renews the restart marker before the registry could be updated, so a second crash would otherwise clear the suspicion.

## Late splits

The starting design has child messages name the split entry. They do not: the shard id already proves that the split is committed, and the sender's log knows the split index of every ancestor. One request fetches the rest, and no ordinary message grows.

A mistake caught while designing that request: "the source has trimmed what I asked for" does not mean "I lack the split entry". After a restart the commit index falls back to the applied index, so a replica may hold the entry, be one of only two that do, and still ask for trimmed ones. Dropping it for a copy of one child would leave the sibling's data on one disk. The response therefore carries the source's last trimmed position, and the replica first looks for that in its own log.

"Children of a split replayed on a node that started suspect are suspect" would, read literally, apply to every split until the next restart, and be forgotten after it. Instead the suspect flag stays on disk until everything that the log held when the replica caught up is applied. Any split that the node had carried out before lies in that prefix.

## A full disk is not corruption

At first any exception from apply marked the replica `FAILED`, and so due for replacement. A full disk on all three would have stopped the shard until a restart. Such a replica now reopens from its durable state every 5 s.

## What the simulation found

`FaultSimulationTest` found no safety violation in 3,600 seeds. It did report stalls, and each that was examined was the suspect rule's documented price, in a form that had not been anticipated: a backup older than a replica is, for that replica, an empty disk. With a second node rebooted, the shard waits forever.

- 18 of the first 100 seeds ended so. The test expected progress where the design promises none. It now runs `trust-disk`, but only on a node that was never rolled back and is suspect in a group with a lost voter.
- The first version of that condition used the suspect replica's own list of awaited peers, and seed 1447 still stalled. There the suspect replica's log predated the lost voter, so it named two healthy peers. Health has the same blind spot: it names the right node to trust, but not always the absent one.

Planted bugs, with the failing seeds out of 100 and the failing scripted tests:

| Bug | Seeds | Scripted tests |
|---|---|---|
| Durability reported before the fsync | 2 | 2 |
| Children of a suspect parent are not suspect | 1 | 1 |
| A read joins a ReadIndex round that has started | 81 | 0 |
| A copy resets term, vote and suspect flag | 3 | 0 |
| The source trims during a copy | 0 | 1 |
| A copy replaces a log that has caught up meanwhile | 0 | 0, then 1 |
| Child messages before the local split are dropped | 0 | 0, then 1 |
| A message reaches a replica with another number | 0 | 0, then 1 |

The last three survived at first and got new tests. The test for early child messages had asserted a time bound of 100 ms, which also holds without the buffer; it now blocks the link, so that only a buffered message can start the election.
