# core-222: a slow clock that is corrected before its first majority delays expiry

Open. A model read it in the code while it fixed core-220 and core-221.

- **Cause.** The node sees a forward step, and no majority has told it that its first time was wrong. Nodes that start adopt that jump.
- **Fix.** None was tried. To the nodes, it equals a step of all clocks, after which the delay protects live documents.
- **Test.** `CommonClockStepTest.correctionOfASlowClockBeforeItsFirstMajorityCausesNoJump` is expected to fail.
