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

## What remains

A watermark of client keys that a sole node, a majority, or a leader at level 1 has raised too far refuses UUIDv7 keys until real time reaches it.
Lowering it to a majority's time was designed, and dropped on paper. The shard sees the same state, clocks and key in these cases:

| History | A key at the clocks' time, below the watermark |
|---|---|
| The clocks were ahead, and are now right | Is new, and should be applied. |
| The clocks were right, and are now behind | Is a retry whose outcome is forgotten, and must be refused. |

`IdempotencyTest.datedKeyIsRefusedOnceItsOutcomeIsSweptEvenIfTheClockIsSetBack` is the second. Refusing costs time, and applying doubles a write.
Other keys and keyless writes work meanwhile.
