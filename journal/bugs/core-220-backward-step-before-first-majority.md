# core-220: one clock that steps back during a start delays expiry on all nodes

Seeds 246 and 1339 of `ClusterSimulationTest` found it at 7e405793: "document L10 does not expire". It was not repeated on real processes.

- **Symptom.** All nodes restart, and the clock of the first steps back by a day before it meets a majority. Expiry then runs a day late on every node until `confirm_clock`,
  although only one clock of five was ever wrong.
- **Cause.** The first majority may move a node's time ahead without a jump, unless the process has seen a step of its wall clock. That condition keeps a forward step from
  passing as the majority's correction, but a backward step met it too. The node took the correction for a jump, and its peers, which were starting, adopted that.
- **Fix.** Only a forward step ends the exemption. After a backward step the node is in the state of one that started with that time. It still asks its peers for jumps after the advance (core-122).
- **Test.** `CommonClockStepTest.backwardStepBeforeTheFirstMajorityCausesNoJump` fails without the fix. With only this fix added to 7e405793, both seeds pass.
- **Cost.** None. No stored or sent form changes.
- **Wrong guess.** The simulator's stricter rule for confirmations (e86b19ed) looked too strict. It was right: the former rule confirmed after any step, and so hid this bug.

`Machine` applies a clock's offset just after a process has started. So a restart under a clock fault is an immediate step, which is why the seeds hit this short interval.
The simulator never starts a process with a clock that is already wrong; `CommonClockStepTest` does.
