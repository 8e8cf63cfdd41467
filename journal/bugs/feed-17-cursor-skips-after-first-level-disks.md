# feed-17: a cursor from feature level 2 skipped events after a start from disks of level 1

Found by a model tester of the fix of [feed-1](feed-1-cursor-of-lost-timeline.md). A read returned 20 of 30 new events, with `caught_up`.

- **Cause.** Every event from below level 2 had the same epoch id, in both timelines.
- **Fix.** A shard's first epoch includes its earlier events. A read makes an idle shard log that epoch, with one refresh.
- **Test.** `FeedServiceTest.cursorOfAnIdleShardIsRefusedAfterAStartFromDisksOfTheFirstFeatureLevel`.
- **Cost.** After a start from such disks, a cursor or sink token from level 2 is refused even if it precedes the lost events.
