# Old disks in a group of two voters

## Problem

A wiped or corrupt voter is removed before its replacement joins, because its node may be the only place for the replacement. The group goes from three voters to two, and back to three. The rule for old disks assumed three voters throughout, and two schedules lost a committed entry with a single old disk. `TwoVoterTest` scripts both; each failed `LEADER_HOLDS_COMMITTED_ENTRIES` before the change.

| Change | Schedule |
|---|---|
| {A, B} to {A, B, N} | B is down. The promotion and later writes commit on A and N. A is rolled back. A and B know only {A, B}, and are all of its voters, so they elect a leader. |
| {A, B, W} to {A, B} | Leader B logs the removal, but nobody receives it. A and W elect a leader and commit. A is rolled back. B counts votes in {A, B}, and A's suspect vote completes them. |

Only the first was known. The second turned up while writing the argument below. Two voters as such are safe: every commit is on both, and one of them is intact. Both losses happen at the changes, where a majority of three shares just one replica with the two.

## Options

They were compared by argument, not by measurement.

| Option | Outcome |
|---|---|
| Promote first (3, 4, 3), as for a dead node | Needs two members on one node in a three-node cluster. The wiped voter also stays a voter for the whole copy, so any reboot in that time would stall the shard until `trust-disk`. It leaves `number_of_replicas` 1 to 2 unprotected. |
| Commit the promotion on both old voters | Closes the first schedule only. |
| Apply the old membership's rules until the new one is known to be committed | The commit index is not durable. After a reboot, two voters would wait for a removed replica that no longer exists. |
| **Joint consensus for changes between two and three voters** | Chosen. The second entry is the durable proof that the first is committed. It costs one more log entry per change. |

The leader first logs the new membership with `previousVoters`. While that is a replica's latest membership, a commit, an election and a suspect's recovery must each satisfy its rule in both sets. Once it is committed, whoever leads logs the plain membership. No other change and no split is proposed in between, and the removed replica is not deleted.

## Why it is safe

Assume that at most one replica has lost data. Let the two voters be A and B; the three are A, B and X. It must hold that every election, and every recovery, reaches an intact holder of each commit and of each vote, whichever membership its log ends with.

| Quorum counted in | Commit or vote counted in | Intact witness |
|---|---|---|
| Three, or joint | Three | The rule for three voters: two non-suspect votes or all three. The joint rule includes it. |
| Any | Two, or joint | It is on both A and B. Every quorum of any of the three memberships includes the intact one, or a non-suspect one that has caught up since. |
| Two | Three, before the change | The plain two-voter entry is logged only after the joint one is committed, on both A and B. So the intact one holds every earlier commit, and no later leader counts in the three alone. |
| Two | Three, after the change | The three count alone only after the joint entry is committed, on both A and B. The intact one therefore refuses its vote to a log that ends in the two-voter membership, and tells a suspect the newer one. |

A sole voter has no witness at all. A disk that is rolled back to a time when its replica was the only voter remains outside the guarantee.

## Evidence

`RaftSimulation.createWithTwoVoters` changes often between two and three voters while disks are rolled back and destroyed.

| Build | Seeds | Failures |
|---|---|---|
| Without the joint step | 35,098 | 20, first at seed 5491: 19 lost a committed entry, 1 had two leaders in a term |
| With it | 100,000 | 0 |

The first 5,000 seeds, which were to be the CI range, missed the bug; CI runs 15,000.

## What it costs

A reboot during the joint step of a wiped voter's removal stalls the shard, as a reboot before the removal always did. The step lasts one fsync and one round trip. A promotion from two voters now needs both of them, as every other write of that group does.

## The loss of one of two disks

A shard that is created while a node is silent starts with two voters. If one lost its disk before a third had joined, the shard was unavailable for good, although the other held every write. Simulator seed 23538 found it.

| Option | Outcome |
|---|---|
| Never place two voters | Three nodes could not create an index while one is down. |
| Probe the disks again before the commit | It narrows one window; the shard stays exposed until the third voter joins. |
| The survivor declares itself the only voter | A new rule in Raft, and a period that the rule for old disks does not cover. |
| **The wiped node takes its old identity back, as a suspect** | Chosen. An empty disk equals one that was rolled back to before the replica's creation, which the argument above covers. Raft does not change. |

It needs both the metadata and the peer to agree. The route must list exactly these two voters, so that a removed replica with an outdated log cannot revive its group. The peer's latest membership, committed or not, must list no other voter, and the peer must not be suspect; otherwise a wipe and a rollback would lose writes silently. The member has no vote until it holds the peer's copy.

Not covered: a voter that was added later, whose lost identity no route proves; a peer that is rolled back between its answer and the catch-up; and a wipe just after a change to one replica that neither the peer nor the metadata has seen. The first stalled until [a later change](#a-voter-that-was-added-later). In the other two every copy of some write is gone, and the shard continues without it.

The five new cases of `NewShardStallTest` fail without the change.

## A voter that was added later

Seed 95510 at d5e3b13 had two causes. A partition had just ended, and the metadata still marked most of five nodes as not live. The check for a majority of the replicas counted only live nodes, so a shard that should have three voters was created with one. It could have acknowledged writes on a single disk. The check now counts every node that is not draining. The price is that a cluster of two cannot create a replicated index while one node is down.

The shard then gained a second voter, whose disk was rolled back to before its copy. That is the uncovered case above, and it needs no rare timing: grow a cluster from one node to two, and wipe the second. The claim that no route proves the identity was wrong, because the route's membership holds its number. Such a voter is now restored like an initial one, by the same argument.

A later member leaves no tombstone, so an outdated route could revive one that was removed. The node therefore reads the route from the metadata leader first, now for initial members too. Tombstones for all members were the alternative; a wiped disk has none either. The metadata group cannot confirm its own route, and uses the local one.

The three cases of `LostVoterTest`, and `InitialPlacementTest.nodesWithoutHeartbeatsMustAlsoLeaveAMajority`, fail without the changes. By the code, one of two voters that is `FAILED`, or whose old disk holds an earlier identity, still needs its disk emptied by the operator.

## A destroyed machine

In seeds 10760 and 70790 at d5e3b13, an index was created around a partition and placed on two nodes, one of which was destroyed after its answer to the probe. The simulator's replacement has another name, so the survivor never got a majority. In 10760 the index was then deleted, and the fence of that deletion stayed pending. The options were compared by argument.

| Option | Outcome |
|---|---|
| The survivor continues without its peer, with the metadata group as arbiter | Unsafe; see below. |
| The same, only while the survivor's log is empty | Unsafe for the same reason: the peer may have created its replica. |
| A silent node is the third voter, and its disk is assigned when it returns | Safe, and it ends this stall. But until that node returns, a reboot of either other one stalls the shard and invites `trust-disk`. Reboots are more frequent than destroyed machines, and `shardThatIsCreatedWhileAWipedNodeIsDownSurvivesAReboot` forbids it. |
| Probe again before the commit | It would hide most such seeds, and leave the shard exposed until its third voter joins. |
| **The operator starts an empty node under the lost name** | Kept. It risks no write, and the restoration above already handles it. |

No rule may continue without the peer. Survivor A cannot tell a destroyed B from one that is cut off. Suppose that A acknowledges writes without B, then is rolled back to before that, and B returns. Both know only {A, B}, exactly as after a plain reboot of A, in which case they must elect a leader. One old disk would thus lose writes. An empty node under B's name is the proof that B's replica is gone.

So this stall is permanent by design, and the simulator, which never destroys a machine while a known group has two voters, had left its own fault model. Until [the next change](#an-index-that-appears-on-a-destroyed-machine), its operator [replaced the machine](test-changes.md#the-simulators-joins-and-destroyed-machines). `shardOfTwoVotersWaitsForAnEmptyNodeWithTheNameOfADestroyedOne` checks both the wait and the recovery; it passed before these changes too.

## An index that appears on a destroyed machine

Seed 49229 failed `PROGRESS_AFTER_HEALING` at 97ec810, with the same stall. The first guess was a partition, but the trace shows only a lossy network.

| Time | Event |
|---|---|
| 1.113 s | The creation of an index starts. n0 and n2 answer the probe, and the leader waits a second for n1. |
| 1.996 s | Every known group has three healthy voters, so the simulator destroys n2. |
| 2.008 s | n1 loses power. The metadata group can no longer commit the creation, which is placed on {n0, n2}. |
| 212.75 s | After `trust-disk`, the next term commits it. The simulated operator has already looked for such shards. |

The trace does not log probes; their part is inferred from the route and the timeout. An operator could do the same: see a green cluster, discard one machine, and get a stalled shard that did not exist yet. The options were compared by argument.

| Option | Outcome |
|---|---|
| The simulated operator looks again | It hides a weakness of the product. |
| Expire a probe's answers | The entry was logged in time. A later leader must commit it, however old it is. |
| Never place two voters until the third node has long been silent | Creation fails during every short outage, and the same stall remains afterwards. |
| Refuse writes until the metadata records that both voters hold the first entry; until then, place the shard again | The first replicas exist, and a rolled-back one can revive their group. That needs new replica numbers, and a filter for the old group in routing, reports and deletion. The record can commit late too. |
| The survivor proves that its log is empty, and is fenced | The same new identities. A shard logs its definition at once, so this covers little more than the first election. |
| **Create no replica until a second probe, after the commit** | Chosen. It needs no change to Raft, replication or the stored layout. |

A route with two voters is committed without initial members, which makes it provisional. The metadata leader then probes again, and `ConfirmPlacement` places the index from scratch on the nodes that answer. A node that missed only the first probe thus becomes the third voter at once. It costs such a creation one more probe and commit, and up to 200 ms for the controller's step.

It is safe because only an initial member of a route may create an empty replica. No node can do so from a provisional route, however stale its state or old its disk, and the command changes only provisional routes. Each shard therefore still has one initial membership. A deleted index is confirmed too, because its shards must log the fence, as in seed 10760.

This differs from the rejected second probe *before* the commit: both voters have now answered while the index was already in the cluster state. A machine that is destroyed before the index appears is never one of two voters.

**The shard is still exposed from the second probe until its third voter joins**, even if it has no write yet. The confirmation can itself commit late, as the last step of any such protocol can. The remedy is still an empty node under the lost name. The simulator destroys no machine while a known route has two voters, so only `shardOfTwoVotersWaitsForAnEmptyNodeWithTheNameOfADestroyedOne` covers that period.

Five new cases of `NewShardStallTest` fail if no route is made provisional. Seed 49229 keeps its faults and their times, and passes. The simulated operator no longer replaces machines. Seeds 1 to 4,000 pass with this change alone, and 10,001 to 12,000 at 2fd67de. The stall occurred once or twice in 100,000 seeds, so these runs test only for side effects.

## A drain just after another node has lost its disk

Seed 26116 was the other failure of seeds 1 to 100,000 at 97ec810, and the worse one. The disk of n2 is wiped, and 180 ms later the operator
drains n1. The controller does not know of the wipe yet, and removes n1 from every group without first adding a replacement. The leader n0
logs the joint membership of {n0, n2} and {n0, n1, n2}, which needs the lost n2. From then on n0 cannot win an election, and n1 cannot either,
because its log is shorter than n0's. The metadata group stalls too, and `trust-disk` does not help. Every acknowledged write is still on disk.

The same range had passed at 452df6c, with other schedules.

The first guess was that drains remove before they add. They do not. A fourth machine had started but not yet joined, so two nodes remained. That lowered the
targets to two voters for `number_of_replicas: 1` and to one for the metadata, and n1 was simply surplus. These are all the paths through two healthy voters:

| Path | Voters | Now |
|---|---|---|
| Drain of one of three nodes, shard with one replica | 3, 2 | Needs `allow_shrink`; recovers |
| The same, metadata group | 3, 2, 1 | Needs `allow_shrink`; recovers |
| Removal of a stopped, empty fourth node during a drain | As above | Refused |
| `number_of_replicas` lowered to 0 | 3, 2, 1 | Already explicit; recovers |
| Move of a sole replica | 1, 2, 1 | Recovers |
| Growth, or a move of one of two voters | 1, 2, 3 or 2, 3, 2 | Recovers |

The stall was therefore wider than drains: growth had it too. The restoration required a route of exactly two voters, and a peer whose log names no third.
But a route shows only committed memberships, and the loss is what keeps this one from committing. The options were compared by argument.

| Option | Outcome |
|---|---|
| The leader probes both voters just before the change | It only narrows the window. |
| The leader keeps replicating to the removed voter | The set of two still needs the lost one. |
| Never shrink | Version 0.1.0 permits it, and the last three paths stay open. |
| Accept a drain of one of three, and let it wait | Consent to a shrink would have to be stored. With the default `number_of_replicas`, the same drain already gets a 409. |
| **Refuse it without `allow_shrink`** | Chosen. Only two commands lower the number of remaining nodes, so checking both needs no stored state. A drain whose spare node stops later waits, and says why. |
| **Restore a voter of any set of two in the peer's latest membership** | Chosen too. The wiped node asks every other member of the route, learners included. |

The wider restoration rests on the same argument: an empty disk under the old identity is one old disk, which joint consensus tolerates. The peer's joint entry may be
stale, because the lost voter and the third one can have elected a leader and committed without it. A suspect must hear from both sets, so it learns that term from the third
voter, whose log then wins the election. For that reason a drain is not complete while its node is a previous voter. Both replicas must still be members in the current route, so a
removed one cannot revive a sole voter. It costs a wiped node one metadata read and one request per peer for each group and attempt, until its old members are removed.

With the old restoration, 14 of the 15 cases of `MembershipChangeLossTest` stalled; the other checks that a sole voter is not restored. One case still failed with the
new one: it wiped the cluster's only seed, which then cannot find the cluster at all. That limit stays, and the two cases of that method now use three seeds.
Three of the four cases of `DrainTest` fail without the two refusals.

The simulator's operator never asks for a shrink. `experiments/simulate-shrink-and-wipe.patch` makes it drain to two nodes in every seed, wipe a disk within 250 ms,
and cancel the drains later. Those runs leave out the other kinds of data loss, because a sole voter does not survive them, and four operations that the patch names.

| Simulator | Seeds | Failures |
|---|---|---|
| That patch, old restoration | 1 to 200 | 8, all `PROGRESS_AFTER_HEALING` |
| That patch, new restoration | 1 to 1,200 | 0 |
| All actions, with drains and wipes in every seed and at shorter intervals | 1 to 3,000 | 0 |

## A restored voter that was once the only one

A review of the restoration found a loss of acknowledged writes, from one wiped disk and one killed process. The argument above equates the
restored member with a disk from before its creation. After the copy, however, it equals a disk that was rolled back to the *source's commit
index*, where the copy ended. That can be a time when the member was the only voter, which the rule for old disks excludes.

| Step | State |
|---|---|
| A is the sole voter. B joins at index 37, and is promoted. Five writes commit on both. | Both logs end at 45. |
| B is killed and restarts. A is wiped. | B's commit index is 37 again, because it is not durable. |
| A is restored, and copies B. | A's log ends at 37, with A as the sole voter. |
| B is cut off for five seconds. | A elects itself in term 3. Its log then replaces B's. |

The first script had no partition, and passed: B won the election first. `formerSoleVoterKeepsTheWritesAboveTheCommitIndexOfItsPeer` has it, and
fails without the change. The options were compared by argument.

| Option | Outcome |
|---|---|
| A suspect sole voter waits for its learners | A learner without its copy cannot answer, so a reboot during any move of a sole replica would stall it. |
| A suspect does not campaign if a peer has reported a longer log | The peer may be unreachable, as here. |
| The peer confirms only a membership that it knows to be committed | Its commit index cannot rise without the lost voter, so the group stalls. |
| Every copy includes the source's latest membership | A member could log its own uncommitted removal, and then neither campaign nor vote for a shorter log. |
| **A copy whose committed membership has one voter extends to the next promotion** | Chosen. The restored voter then needs its peer's vote, also after a restart. The extra entries count as uncommitted, as if a leader had sent them. |

By the code, one case remains. A sole voter sends the promotion, loses it in a power loss, acknowledges writes alone, and is wiped before the peer
hears from it. Those writes had one copy, and the shard continues without them.
