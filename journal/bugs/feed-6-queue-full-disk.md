# feed-6: a topic first used on a full disk kept the queue from starting

- **Found by** a model tester of the feed. The append got a 500, and the next start exited with `No space left on device`.
- **Cause.** The failed creation left a directory, whose headers each start tried to write.
- **Fix.** The start skips a topic with no frame and no complete index header; its next append creates it. A failed creation gets a 503.
- **Test.** `QueueDeletionTest.aStartWritesNothingForATopicWhoseCreationFailed` and `queue_full_disk_refuses_start.py`.
- **Cost.** None.
- **Rejected on paper.** Deleting the directory after the failure misses a kill in between, and those that 0.2.0 left.
