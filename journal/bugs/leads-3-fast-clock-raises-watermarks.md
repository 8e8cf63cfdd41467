# leads-3: a leader's fast clock blocked writes after its correction

Found by a model tester of the area `leads`, on real processes of 0.2.0.

## Symptom and cause

A leader was a day ahead in a shard's first minutes. The first value of each key watermark came from that clock, and a watermark never falls.
Keyless writes then got a 503, and new UUIDv7 keys a 422, until real time caught up. [leads-6](leads-6-fast-clock-refuses-start-times.md) and
[history-5](history-5-fast-metadata-clock.md) have the same cause: one clock set a stored value that only rises.

## Fix

`ClusterClock` gives the time of log entries and metadata commands. It is the node's wall clock, unless a majority of up to five nodes agrees on
a time that differs by over 10 s. It asks them at the start and after a step against the monotonic clock, then every 500 ms until they agree with it.

- Until the answers arrive, the time continues as before the step, which is right for the writes in progress. New client writes wait for the
  answers, or a step of all clocks would date them too early.
- Without a majority, the time from before the step holds while one peer has it. That covers a step in a cluster of two nodes.
- A watermark of generated keys that is already too high no longer refuses writes: see [J30](J30-slow-coordinator-clock.md).

## Test and cost

`ClockErrorTest.leaderThatIsAheadRaisesNeitherKeyWatermarksNorEventTimes`. After a step, writes wait for one round trip, or at most 2 s.
Nodes of 0.2.0 report no time, so the fix holds from feature level 2. No stored format changes.

## A sole node or a majority

No peer overrules those clocks. But a watermark above the newest logged key retires nothing, so from level 2 it stops there (`RetentionClock.keyTimeBound`).
The bound starts at a shard's first epoch: at 0 in a new shard, and otherwise at that entry's time, as after a restore. The watermark by the clock is kept beside it,
because its limited rate would otherwise delay the retirement of outcomes after a long time without dated keys.

That adds two numbers to version 4 of the shard state. `ClockErrorTest.soleNodeAcceptsNewDatedKeysAfterItsClockIsCorrected` fails without it, and
`sole_fast_clock_refuses_later_keys.py` passes.

## What remains

A watermark that was raised too far at level 1, or past a bound that shared the error, refuses UUIDv7 keys until real time reaches it.
`keyThatSharedTheClockErrorBlocksNoLaterKey` is the expected failure. `experiments/lower-stored-times.patch` lowers the watermark to the clock. That test then passes, but
`soleNodeThatIsBehindRefusesARetryWhoseOutcomeIsRetired` doubles a write. No rule can pass both, because the shard sees the same state, clocks and key in these cases:

| History | A key at the clocks' time, below the watermark |
|---|---|
| The clocks were ahead, and are now right | Is new, and should be applied. |
| The clocks were right, and are now behind | Is a retry whose outcome is forgotten, and must be refused. |

`IdempotencyTest.datedKeyIsRefusedOnceItsOutcomeIsSweptEvenIfTheClockIsSetBack` is the second. Refusing costs time, and applying doubles a write.
Other keys and keyless writes work meanwhile.
