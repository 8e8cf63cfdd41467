# core-260: a node that follows half of the clocks misses its own clock's step, and expiry deletes live documents

A model tester found it on real processes.

- **Severity:** data loss; rare trigger (an even node count, a full stop, half of the clocks fast, and then one more).
- **Promise:** H8, and docs/housekeeping.md#clock-jumps ("The clocks jump ahead: expiry ignores the jump until you confirm it"). The limit J1 needs a majority of clocks that jump *while their nodes are stopped*. Here only half do, and the deciding clock steps while its node runs.
- **Trigger:** four nodes stop. n0 and n1 start two days ahead, together with n2, whose clock is right. Nothing is deleted. n2's clock then steps two days ahead: 100 of 100 documents of tomorrow are deleted. With `--fourth`, n3 starts with a right clock before the step, so n2 is back on its own time: 76 of 100, and health is green.
- **Control:** the right nodes start first. The same step is a jump on all four nodes, and nothing is deleted.
- **Cause:** `shard-host/src/main/java/io/cedarline/shardhost/housekeeping/ClusterClock.java:369-386` (new in 94160648) makes n2 follow the fast half. `ConfirmedClock.java:136-138` takes that time as *confirmed*, because the node is starting, although no majority has it. n2's later step does not move its effective origin, so it is no jump, and the repeated exchange (line 132) finds no witness. With `--fourth`, the return to its own clock stores the fast time as `originBeforeBackwardStep` (161-168), which exempts the step for as long as the tie lasts (140-143).
- **The tester's remedy:** a time that is followed without a majority must not raise `confirmedOrigin`. Accept a forward change at the start only from a comparison that agreed, or limit it to `majorityOrigin`.
- **d1ffc035:** also deletes the documents, by core-240, partly before the step. This is a gap in the fix, through its new rule, and no regression.
- **Script:** `followed_half_hides_clock_step.py [--fourth] [--control]`.

## Fix

Until the first agreement, `ConfirmedClock.readOrigin` takes the lower of the wall clock and the followed time, unless a running peer has that time
as a majority's. The step then moves the reading, and is a jump. Stored times still follow the half.

Rejected on paper: recording the followed time as a jump. A node that starts slow beside a right half would then spread it;
`slowNodeThatFollowsACorrectHalfCausesNoJump` guards that.

`ClockQuorumTest.stepOfANodeThatFollowsAFastHalfIsAJump` failed without the fix.

## Cost

After a full stop, a slow clock that follows a right half, and is corrected before a majority agrees, is a jump again, as before 94160648
([core-222](core-222-slow-clock-corrected-before-majority.md)). The node has the same inputs in both cases.
