# connectors-14, U6: a reader of a restored queue missed events

Found by a model tester of release 0.4.0.

- **Symptom.** A read beyond the end of a restored queue got 200. After the refill, the reader had missed 48 of 220 events, and got as many twice.
- **Cause.** The refill interleaves the shards differently, and nothing tied an offset to the events before it.
- **Fix.** A read beyond the end gets a 409. Each run of the queue that appends begins an epoch with a random id, which a page returns as `token`; a read with a
  token of lost events gets the 409 after the refill too. A hash of the last event was rejected, because the same event can end two different prefixes. Offsets
  that jump at each start would protect readers without a token, but would break each that counts events, and the queue cannot tell a restore from a restart.
  The epochs are in a file of their own, so an earlier queue still opens the topic.
- **Tests.** `QueueServerTest.tokenOfLostEventsIsRefusedAfterTheRefill` and `readBeyondTheEndIsRefusedWithoutWaiting`, and
  `queue/queue_reader_misses_events_of_restored_queue.py`.
- **Cost.** Two fsyncs at a topic's first append after a start. A reader can no longer wait at an offset beyond the end. One that sends no token and returns
  after the refill is not protected.
