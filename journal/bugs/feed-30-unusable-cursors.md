# feed-30: with many slices, unused cursors get a 400

Found by a model tester of the fixes for aliases, on real processes; see [its findings](../findings/final-fixes-aliases.md).

- **Symptom.** 128 slices start without cursors during two outages of a shard. About 20 cursors are refused; no event is skipped.
- **Cause.** The fix of clients-56: `ReadStarts.isEvicted` also holds for an id that the shard has never seen.
- **Fix.** A shard retained 64 starts, although a consumer can have 1,024 slices, so the slices of one outage evicted each other. From feature level 4,
  `RecordReadStart` has a capacity: 64, plus one for each further slice of that size in the shard. The stored layout is unchanged, because
  the first of over 64 entries is still the summary; it has the id 0 until the first eviction.
- **A mistake in the first version.** An evicted id was inserted before the summary, and only the eviction that always followed had merged the two.
  With room to spare, it would have replaced the summary. It is now merged at once.
- **Tests.** `PullDeliveryTest.everySliceKeepsTheStartOfItsLatestFirstRead`, `ReadStartsTest` and `feed/many_slices_get_unusable_cursors.py`.
- **Cost.** About 25 bytes of shard state for each such cursor, up to 27 KB for a consumer with 1,024 slices of one shard. Each applied batch rewrites that state.
- **Limit.** The state stays bounded, so a cursor can still get the 400 once that many later first reads have missed the shard.

## Below feature level 4

The bug remains there, because release 0.4.0 cannot read what the fix logs. `feed/many_slices_get_unusable_cursors_at_level_3.py` is expected to fail: 17 cursors got a 400.
