# J1: one clock that was ahead deleted live documents

Known from the design ([retention-without-clocks.md](../retention-without-clocks.md)), and shown on real processes by a model tester (history).

## Symptom and cause

Expiry compared dates with the wall clock of the shard's leader alone. With that clock two days ahead, it deleted documents that
were due tomorrow, and default feeds showed nothing.

## Fix

Before each scan, `MajorityClock` asks the voters for their time, and takes the highest value that a majority has reached. The scan and
its deletions use the lower of that and the leader's time. Nothing is stored, so a corrected clock leaves no trace.

- A shard with one voter asks up to two other nodes of the cluster, live ones first.
- A reading ends once the majority's time is within 1 s of the leader's. So a paused follower delays nothing, and a follower that is behind
  does not decide by answering first.

## Test

`ExpirySafetyTest.oneClockAtATimeThatIsAheadExpiresNoLiveDocument`, for one and three voters, fails with the leader's clock alone.

## Cost and limits

One small request per voter and scan, `shard.read_clock`. Nodes of 0.2.0 lack it, so the fix holds from feature level 2. A shard with
one voter expires nothing while it reaches neither of its other nodes. A cluster of one node has only one clock, and a majority of clocks
that are all ahead still deletes early. Comparing the wall clock with the monotonic one was rejected on paper: it cannot tell a wrong
step from a correction, and misses a clock that is wrong from the start.

## A sole clock

That comparison is now used where there is no second clock: on a sole node, and below level 2. It need not tell a wrong step from a correction,
because a late expiry loses nothing. Expiry ignores a forward step of over 10 s for ten minutes, so a step that is reverted by then deletes nothing.
`ClockErrorTest.soleNodeExpiresByAForwardStepOnlyOnceItHasLasted` shows it. After a real correction or a suspension of the machine, expiry is up to ten minutes late.

A sole clock that stays wrong, or is wrong at the start, still deletes early. No fix is possible: a node that starts two days ahead has the same
inputs as one that was off for two days, and that one must delete. Ignoring a step for ever would leave expiry behind after each suspension.

## Confirmation instead of ten minutes

"No fix is possible" was wrong: the node cannot know, but it can ask. `ConfirmedClock` replaces the ten-minute rule. A sole node stores its time
every minute, and a jump beyond that time counts only after `POST /_cluster/confirm_clock`. Health is yellow meanwhile, if an index has expiry.

| Option | Verdict |
|---|---|
| Compare with the time of the shard's last entry | Needs no file, but one write under the fast clock hides the jump, and an idle shard looks like one. |
| Suspend expiry until the confirmation | An unattended node would fill its disk after a long outage. |
| Continue from the stored time by the monotonic clock | Chosen. That is a lower bound of the real time, so expiry is only late. |
| Ask after every restart | Exact, but a node would be yellow after each one. A start within ten minutes is accepted, which bounds how early expiry can be. |
| Ask if the file is missing | Every upgraded sole node would start yellow. Its first start is trusted. |

The confirmed time follows the wall clock backwards, so a node that boots in 1970 asks once its clock is set. Keeping the higher time would
disable the check after a wrong confirmation. Clusters of several nodes write no file. The test is
`ClockErrorTest.soleNodeExpiresByAForwardJumpOnlyOnceItIsConfirmed`, for a jump while running and while stopped.

## A cluster that shrinks to the fast node

Any time counted as confirmed while the cluster had a second node. Two nodes have no majority that could overrule a clock, so a node that started
two days ahead deleted tomorrow's document as soon as its peer was drained and stopped. With three nodes, the overruled clock asked as intended.

The confirmed time is now at most that of the slowest peer in the last comparison without a majority. Storing the time on every node would also cover
a restart just before the peer counts as stopped, but adds a periodic write to all clusters. That restart remains a first start alone. The test is
`ClockErrorTest.lastNodeNeedsAConfirmationOfTheTimeThatItsPeerDisputed`.
