# J30: a coordinator with a slow clock refused keyless writes

Known from the design ([retention-without-clocks.md](../retention-without-clocks.md)), and shown on real processes by a model tester (history).

- **Cause.** The coordinator dates the key that it generates. Ten minutes behind, the key is below the shard's watermark.
- **Fix.** If no attempt can have been applied, the coordinator reads the watermark, dates its key ten minutes above it, and sends the writes once more.
  The shard refuses the later items of the same document too, so their order holds.
- **Rejected on paper.** Dating keys by a majority's time would help neither a cluster of two nodes nor a shard whose watermark is too high.
- **Tests.** `coordinatorThatIsBehindAppliesKeylessWrites` and `soleNodeResumesRepairsAndKeylessWritesAfterItsClockIsCorrected` in `ClockErrorTest`.
- **Cost.** Such a write takes three round trips. Above a watermark in the future, its outcome is kept until that time.
  It needs `document.read_key_watermark`, so it holds from feature level 2.
