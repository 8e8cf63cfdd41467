# core-221: one clock that steps back and returns delays expiry on all nodes

Seeds 1059 and 1519 of `ClusterSimulationTest` found it at 737d7539, and still failed after the fix of core-220. It was not repeated on real processes.

- **Symptom.** One clock of five steps back while its node reaches no majority. After the correction, expiry runs late on every node until `confirm_clock`.
- **Cause.** Without a majority the node follows its wall clock, and the confirmed time followed it back. The return was then a forward jump, which starting peers adopted.
- **Fix.** The node remembers its confirmed time from before a backward step until a majority agrees on the new time. An advance up to that time is no jump.
  The node then expires nothing until it has asked its peers for jumps, as after a restart with that clock.
- **Rejected.** Accepting any time that was once confirmed would let a wrong time return unnoticed after a majority's correction. Letting the simulator confirm after
  every step during a partition or a start would have hidden both this bug and core-220.
- **Test.** `CommonClockStepTest.undoneBackwardStepWithoutAMajorityCausesNoJump` fails without the fix. `undoneBackwardStepOfAMajorityIsAJump` guards the limit.
- **Cost.** None. No stored or sent form changes.
- **Limit.** A process that starts with a slow clock has no former time. If that clock is corrected before the first majority, starting peers adopt the jump, and health names the
  confirmation. The nodes cannot tell this from a wrong step of all clocks while the peers were down.
