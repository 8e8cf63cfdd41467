# suspects-4, operator-5: a step of all clocks deleted live documents

A model tester stepped the clocks of three running nodes two days ahead. All ten documents that were due the next day were deleted within a second.
Another sent `confirm_clock` to a search node, which acknowledged it, although the data node went on waiting (operator-5).

`ConfirmedClock` reported no jump in a cluster of more than one node, and the route confirmed only its own node.
[clock-jumps.md](../clock-jumps.md) has the design. It also fixes the rest of J1 (U4): a node now stores a time that its peer disputes, so a restart
just before that peer counts as stopped no longer erases the dispute.

The tests are `CommonClockStepTest` and `ClockErrorTest.lastNodeRemembersTheDisputeAcrossARestartBeforeItsPeerCountsAsStopped`.

The cost: a real correction of all clocks by over 10 s needs a confirmation, and health is yellow until then. A node that starts while one of the
nodes that it asks is down begins to expire after 5 s.
