# The Raft core

## Problem

The core has to run unchanged in a simulator, carry hundreds of groups on a few threads, and survive a replica that returns with an old disk. The starting design gave a three-step rule for old disks, checked by a bounded model with three voters and fixed membership. Its extension to n voters and to membership changes was unchecked.

## Interface

| Option | Why not, or why |
|---|---|
| Return a batch of actions after each step, as etcd's `Ready` does | The core would keep a second copy of the unsynced tail, which the log store already holds. |
| Callbacks for role changes, commits and reads | Each callback can call back into the core halfway through a step. |
| **Call the log and the sender directly; the driver polls after `flush()`** | Chosen. Nothing re-enters, and batching is whatever happens between two flushes. |

Reads need no queue: an index confirmed for a later read also serves every earlier one, so a replica keeps two counters.

## The old-disk rule needed three corrections

**Any n−q+2 votes are not enough when n is even.** Every replica move passes through four voters, where the formula allows any three. A candidate that holds the four-voter membership, uncommitted, cannot know that a later leader committed under the three-voter one, on two replicas. If one of those two has an old disk, three votes can miss the other. We found this on paper, then put the formula back: the simulator lost a committed entry in 7 of 30,000 seeds, first at seed 3134. The rule is now q+1 votes and q answers, which equals the design's for odd n.

**With five voters, the highest reported term can be too low.** The replica votes for C in term T, its disk is rolled back, and it asks three peers that have not heard of T. It then acknowledges the old leader while C completes its majority with the forgotten vote. Options:

| Option | Cost |
|---|---|
| Ask all peers | One dead node of five blocks recovery. |
| Peers remember incarnations and attach them to votes | More durable state and larger messages. |
| Always adopt the highest term plus one | An election in every group after each reboot. |
| **Plus one only if some known member has not answered** | Chosen. No election in the usual case. |

Plus one suffices because granting a pre-vote durably adopts the pre-candidate's term, so a candidate of term T implies a majority at T−1. The random simulator did not find this bug in 30,000 seeds with the margin removed; `SuspectReplicaTest` scripts it.

**An old disk has an old membership.** Recovery responses carry the responder's membership, and the replica counts against that of the most up-to-date log. In a change between two and three voters, the only shared witness can be the old disk; [two-voters.md](two-voters.md) closes that case.

Votes and read responses also echo a nonce. Without it on reads, a response from before a restart answered a new read in the ninth seed.

## Bugs that the simulator found

**A learner could block every election.** The first 5,000 seeds passed; 5 of 200,000 failed `PROGRESS_AFTER_HEALING` with all replicas running. A leader had sent an entry to a learner and lost it in a crash, so the learner had the most up-to-date log. A learner never campaigns. The best voter had logged the learner's promotion and, because of suspects, needed its vote, which it refused. Letting learners campaign would have meant leaders that are not voters. Instead, learners get only committed entries.

**A suspect waited for a voter that had been removed.** One of 1,000,000 seeds. The suspect asked each peer once, so it never learned that the others had gone on to remove a destroyed voter. It now repeats the question every tick.

**Split votes stretched failover.** Time from a leader's crash to the next commit, 10,000 seeds, virtual time:

| | p50 | p99 | p99.9 | max |
|---|---|---|---|---|
| Random timeout of 6 to 10 ticks | 310 ms | 467 ms | 845 ms | 2,807 ms |
| With a tie-break between simultaneous pre-votes | 311 ms | 461 ms | 652 ms | 1,355 ms |

Five possible timeouts collide often when two nodes tick in phase, and the backoff for slow disks doubles each retry.

## Can the simulator fail?

One temporary patch at a time, on seeds 1 to 30,000; a run stopped after about 20 failures.

| Planted bug | First seed | Failing seeds | Invariant |
|---|---|---|---|
| Follower acknowledges before fsync | 2 | 21 of 27 | `COMMIT_REQUIRES_DURABLE_MAJORITY` |
| Leader counts its own unsynced entries | 1 | 23 of 40 | `COMMIT_REQUIRES_DURABLE_MAJORITY` |
| Entries of an old term commit by counting | 129 | 20 of 8,658 | `LEADER_HOLDS_COMMITTED_ENTRIES` |
| Vote sent before it is durable | 2490 | 12 of 30,000 | `ONE_LEADER_PER_TERM` |
| Follower commits unverified entries | 9 | 20 of 188 | `COMMITTED_ENTRIES_AGREE` |
| An fsync of truncated entries counts | 104 | 20 of 6,017 | `APPLY_REQUIRES_LOCAL_DURABILITY` |
| Read without a heartbeat round | 3 | 20 of 287 | `READS_ARE_LINEARIZABLE` |
| Read before a commit in the term | 1 | 23 of 27 | `READS_ARE_LINEARIZABLE` |
| Read response without a nonce | 9 | 20 of 260 | `READS_ARE_LINEARIZABLE` |
| Two pending membership changes | 112 | 20 of 2,469 | `LEADER_HOLDS_COMMITTED_ENTRIES` |
| Membership change before a commit in the term | 4823 | 5 of 30,000 | `LEADER_HOLDS_COMMITTED_ENTRIES` |
| Suspect votes count as ordinary ones | 14 | 20 of 699 | `LEADER_HOLDS_COMMITTED_ENTRIES` |
| Suspects skip the first step | 5835 | 6 of 30,000 | `COMMITTED_ENTRIES_AGREE` |
| Suspect flag cleared before catching up | 34 | 21 of 1,672 | `LEADER_HOLDS_COMMITTED_ENTRIES` |
| Any n−q+2 votes | 3134 | 7 of 30,000 | `LEADER_HOLDS_COMMITTED_ENTRIES` |
| No term margin | none | 0 of 30,000 | scripted test only |
