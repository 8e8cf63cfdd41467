# feed-15: `lag_millis` omits the oldest event of a sampled backlog

Found by a model tester of the feed. The fix of feed-7 caused it.

An event that was 22 s old gave a `lag_millis` of 292. `LagMeter` read the first sampled block with a match, and ignored the blocks before it
that were not sampled. It now stops at the first such block, so the age of a sampled backlog can be too high, but not too low.

The test is `LagTest.ageCoversAnEventInABlockThatIsNotSampled`.
