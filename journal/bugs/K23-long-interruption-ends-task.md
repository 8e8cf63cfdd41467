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
- **Remainder.** If the metadata group has no leader from a write until its shard has run for 10 minutes, no checkpoint can record it. The task ends with `outcome_unknown_exception`, and writes nothing twice.
  `batchWithoutAKeySurvivesALongOutageOfTheMetadataGroup` is expected to fail. With one seed and 12 minutes it passed at first, and the bug was wrongly closed; unrelated changes then flipped its result twice. It now tries six seeds, for 30 minutes each.
