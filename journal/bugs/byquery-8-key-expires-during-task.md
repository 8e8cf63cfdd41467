# byquery-8: a task with a UUIDv7 key failed after the key retention

A model tester found it: a task ended with a 422 after 100 of 200 increments.

- **Cause.** Shards refused each batch by the date of the client's key.
- **Fix.** A task's write has its own precondition, which cannot hold twice, so shards skip the date. That also skipped the watermark that protects a forgotten key after a raised retention, so the start now asks each shard for it.
- **Test.** `ByQueryBoundsTest.taskOutlastsTheRetentionOfItsDatedKey`, `ByQueryTimeTest.forgottenKeyStaysRefusedAfterTheRetentionIsRaised` and `dated_key_expires_during_its_task.py`.
- **Cost.** A new tag on the wire, so it needs feature level 4.
