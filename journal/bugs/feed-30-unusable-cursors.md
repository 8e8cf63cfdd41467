# feed-30: with many slices, unused cursors get a 400

Found by a model tester of the fixes for aliases, on real processes; see [its findings](../findings/final-fixes-aliases.md).

- **Symptom.** 128 slices start without cursors during two outages of a shard. About 20 cursors are refused; no event is skipped.
- **Cause.** The fix of clients-56: `ReadStarts.isEvicted` also holds for an id that the shard has never seen.
- **Fix.** None was tried. Before that fix, such cursors could skip events without an error, which was worse.
- **Test.** `feed/many_slices_get_unusable_cursors.py` is expected to fail.
