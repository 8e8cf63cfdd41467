# core-71: a clock that drifted was never compared again

A model tester moved one clock of three 120 s back, in steps below 10 s. Health stayed green, a consumer with a start time got 33 of 60 events, and a
UUIDv7 key wrote again after its index was created again.

`ClusterClock` compared itself with its peers only at the start, and after a step of over 10 s between two checks.

It now also compares once the small steps add up to 10 s, and every minute, because a real drift moves the monotonic clock too. The test is
`ClockErrorTest.clockThatDriftsInSmallStepsIsOverruled`; the simulator cannot drift a monotonic clock, so no test has that case.

The cost is four small requests a minute from each node. Differences of up to 10 s are still not corrected.
