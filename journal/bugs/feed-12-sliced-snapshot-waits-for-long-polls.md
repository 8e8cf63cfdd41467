# feed-12: a snapshot stalled while one slice was in a long poll

A model tester of the feed found it on release 0.2.0; see section 12 of [its findings](../findings/feed.md).

- **Cause.** The window starts at the lowest slice. A slice without copies got its advanced cursor only at the end of its `wait`, so it could not commit.
- **Fix.** During a scan, a read returns an empty page after about a second if its cursor has advanced.
- **Test.** `ConsumerStartTest.longPollOfASliceWithoutCopiesReturnsItsAdvancedCursor`.
- **Cost.** Such a slice gets about one empty page per second, and the shard advances by one window in that time.
- **Rejected on paper.** Measuring the window from the slice that has the copies would let another slice retain the whole snapshot in the log.
