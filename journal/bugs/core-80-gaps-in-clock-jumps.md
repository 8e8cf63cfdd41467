# core-80, core-81: two gaps in the fix of a common clock step

A model tester of [that fix](suspects-4-common-clock-step.md) found both.

core-80: a node started two days ahead and was overruled. When the others stepped to its time, it deleted 17 of 60 live documents. Its own clock had
never stepped, so it accepted every change of the cluster's time. Only its first comparison is exempt now, which came with [core-71](core-71-drifted-clock.md).

core-81: all clocks stepped eight minutes ahead, and all nodes restarted. Documents then expired up to eight minutes early. The ten minutes that a sole
node tolerates at a start also applied to `time-before-jump`, although that file proves an unconfirmed jump. It has no tolerance now.

The tests are in `CommonClockStepTest`. The cost: if you correct the clocks while all nodes are stopped, the stop counts as a jump, and needs a confirmation.
