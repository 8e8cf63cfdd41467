# feed-5: the documented repair of a segment doubled the topic

- **Found by** a model tester of the feed. After a truncation at a later segment's first frame, 2,750 writes had 5,431 events.
- **Cause.** That frame is the only copy of the cursors that `SegmentedLog` reads, and a segment without it was accepted.
- **Fix.** The start takes the cursors from the previous segment, and writes the frame again.
- **Test.** `QueueDeletionTest.cursorsSurviveARepairAtTheFirstFrameOfASegment` and `queue_repair_loses_cursors.py`.
- **Cost.** If the previous segment was deleted, the queue refuses to start until the topic, which then has no events, is removed.
