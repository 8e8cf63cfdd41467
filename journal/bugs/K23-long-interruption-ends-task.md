# K23: a long interruption ended a task without a key

A model reviewer found it among the admitted limits.

- **Cause.** After 5 minutes by the wall clock, every conflict of a batch counted as an unknown outcome, although a stopped shard forgets nothing.
- **Fix.** From feature level 4, the shard reports an unknown outcome only below its watermark.
- **Test.** `ByQueryTimeTest.conflictAfterALongOutageDoesNotEndTheTask`.
- **Cost.** None.

## One shard is down, and the others run

The task still ended if a shard ran for 10 minutes after its write, while another was down and the metadata leader changed. The counts of the finished items were only in the former leader's memory.

- **Wrong guess.** That closing it needs outcomes that last until their batch is counted, in a new stored form.
- **Fix.** From level 4, once an attempt leaves only some items without an outcome, a checkpoint counts the others, and keeps the rest under the same key. A stopped task accepts that checkpoint, because those items may be saved. Tasks with a key keep whole batches, on which their backups rely; their outcomes last for the index's retention.
- **Test.** `ByQueryTimeTest.batchWithoutAKeySurvivesALongOutageOfOneShard`. Its cancelled case fails if a stopped task drops the remainder.
- **Cost.** One more metadata change for each attempt that saves part of a batch.
- **Remainder.** If a shard runs for 10 minutes before its answer can be recorded, the task ends with `outcome_unknown_exception`, and writes nothing twice. `batchWithoutAKeySurvivesALongLossOfItsResponses` is expected to fail.
- **What failed.** A first test of the remainder stopped the metadata group for 12 minutes. It passed, so the bug was wrongly closed. It failed only on the builds with the fix of J35 that was later undone, and passed in over 30 variants afterwards. The difference was not traced.
