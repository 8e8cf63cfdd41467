# J29: One voter's full disk stops its shards' writes and a drain

The [runbook drills](../runbook-drills.md) found it. It is partly fixed.

**Cause.** Writes, expiry, repair and the addition of a learner depended on the lowest usable space of all reachable voters.

**Fix.** They depend on the space of a reachable majority. A replica below the threshold reports itself as blocked, so it hands over
its leadership and gets none. Placement prefers other successors.

A review of the first version found health green while a disk filled. The node now reports it in `HealthReport.problems`. That field
needs feature level 2, so the majority rule for writes does too.

**Failed attempt.** The majority rule first applied to a consumer's backlog too. In the simulator, 2,000 writes succeeded and reached
the feed, but the backlog filled the small disk completely. Three minutes after the consumer returned, that node still had no usable
space, in four of four cases. The cause was not traced. That outlasts its fault, so one full voter still stops the writes of a shard
with a backlog (`DiskFaultTest.fullDiskRefusesWritesUntilTheConsumerCatchesUpOrIsDeleted`). The attempt's test became one without a backlog.

**A regression of the fix.** On real processes, 600 MiB of new documents filled one voter, and deleting their index then freed nothing
in 180 s. Its checkpoints failed, entries had filled the write-ahead log, and a deletion needs a frame. A follower without usable space
now takes no entries into the last eighth of that log (`DiskFaultTest.voterThatTheMajorityHasFilledStillDeletesAnIndex`,
`disks/completely_full_voter_recovers.py --delete`). A full ring probably also caused the failed attempt, but this does not cure that:
a follower learns of a consumer's progress only from entries.

**Tests.** `DiskFaultTest.oneFullDiskStopsNoWrite` and `fullVoterThatTheMajorityNeedsRefusesWrites`,
`DrainTest.drainCompletesWhileTheDiskOfOneVoterIsFull`, and `disks/one_full_voter_blocks_writes.py`.
`fullDiskErrorOmitsAConsumerThatHoldsASmallLog` required the bug; it now fills two disks, with the same assertions.
`fullDiskRefusesWritesUntilTheConsumerCatchesUpOrIsDeleted` awaited green after a restart on a full disk, which held only until the leader
learned of that disk. It now awaits three started replicas and requires yellow. The scripts `hung_follower_*`, `rollover_pins_*`,
`rebuild_fills_*` and `full_voter_*` took a successful write as proof of 512 MiB on every voter, and now also measure that space.

**Cost.** New documents can now take all usable space of the one disk, and its replicas then [lag](cluster-7-majority-fills-a-voter.md) until space is freed. If the leaders have trimmed their logs
by then, each replica needs room for a copy.

**Also open.** A start without a reserve exits (`disks/start_without_reserve_exits.py`). A replica that failed an fsync now
[reopens after 30 s](identity-7-store-keeps-io-error.md).

## A backlog beside one full voter

The exception for a backlog is gone: only the space of a majority decides. The earlier attempt had failed because the full voter never
dropped its log. Since then it has got a quota, drops a log that keeps its copy from fitting, and is
[offered that copy reliably](cluster-12-full-follower-keeps-released-log.md). `disks/full_voter_with_backlog_blocks_writes.py` passes.
`DiskFaultTest.backlogFillsOneVoterWhichRecoversUnderSteadyWrites` follows the whole cycle. Its first version failed although the log was
freed: the outcomes of 1,800 keys filled the simulated disk, so it now writes 300 larger documents.

Two cases stay, with their scripts.

| Case | Why |
|---|---|
| A shard has written past its full voter, and its leader crashes or is killed: no reads | Two faults. The survivor's last entries may have been acknowledged, or may be missing on the leader and later be overwritten. Only a commit decides that. |
| Another program takes every free byte before each of three starts: the third exits | Any reserve is finite. Releasing it in parts was rejected on paper: each start would get less than its checkpoint can need. |

## A planned stop of the leader

A leader that got SIGTERM closed at once. Its successor needed a commit in its own term before any read, and the full voter could not store the entries before it.
A leader with a voter below 512 MiB now hands over first, and stays until it has seen that commit, for up to 3 s (`ReplicaHandle.prepareStop`).
Other stops are unchanged, and so are the rules of Raft.

The tests are `DiskFaultTest.shardThatHasWrittenPastAFullVoterServesReadsAfterItsLeaderIsStopped` and `disks/lagging_full_voter_stops_reads.py`.
`disks/killed_leader_beside_full_voter_stops_reads.py` shows what remains.

Confirming reads without that commit, if the successor knows its whole log to be committed, was rejected on paper. It helps only a shard that was idle at the crash, and
every user of a ReadIndex could then no longer assume that the entries of earlier terms are decided.
