# K23: a long interruption ended a task without a key (partly fixed)

A model reviewer found it among the admitted limits.

- **Cause.** After 5 minutes by the wall clock, every conflict of a batch counted as an unknown outcome, although a stopped shard forgets nothing.
- **Fix.** From feature level 4, the shard reports an unknown outcome only below its watermark. The task still ends if a shard runs for 10 minutes after its write, while another is down and the metadata leader changes. Closing that needs outcomes that last until their batch is counted, which is a new stored form in every shard; it was not tried.
- **Test.** `ByQueryTimeTest.conflictAfterALongOutageDoesNotEndTheTask`, and the known issue beside it.
- **Cost.** None.
