# history-5: a step of the metadata leader's clock stopped repairs and keyed writes

Found by a model tester of recorded histories, on real processes of 0.2.0.

- **Cause.** The time of the last repair and an alias's key time floor came from that clock, and stayed a day ahead.
- **Fix.** Metadata commands are dated by [`ClusterClock`](leads-3-fast-clock-raises-watermarks.md#fix), from feature level 2. At any level, a repair is due
  if the last one lies over a minute in the future.
- **The same mistake.** A clock that was behind set the floor too low, so a UUIDv7 retry wrote again. The same change fixes that.
- **Tests.** `metadataLeaderWithAWrongClockSeparatesOldAndNewKeysOfAnAlias` and `soleNodeResumesRepairsAndKeylessWritesAfterItsClockIsCorrected` in `ClockErrorTest`.
- **Cost.** One more repair after a clock is set back.
- **What remains.** A floor that is already too high is not lowered, for [the same reason](leads-3-fast-clock-raises-watermarks.md#what-remains) as a watermark.
  Writes to the index's own name are not affected.
  `soleNodeAcceptsNewKeysThroughAnAliasAfterItsClockIsCorrected` is the expected failure.
- **Failed attempt.** `experiments/lower-stored-times.patch` ignores a floor in the future. That test then passes, but `soleNodeThatIsBehindRefusesARetryFromADeletedIndex`
  doubles a write. Bounding a new floor by the deleted index's newest key would be safe, but its shards would have to report that key; this was not built.
