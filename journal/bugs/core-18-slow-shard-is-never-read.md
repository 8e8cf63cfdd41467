# core-18: a pull consumer never got the backlog of a shard whose page took over 1 s

A model tester of the area `core` found it on release 0.2.0; see section 18 of [its findings](../findings/core.md).

- **Cause.** A round waited 1 s for a straggler, and later rounds 25 ms. Each asked for the same large page, and discarded it when it came.
- **Fix.** An unresponsive shard is asked for 8 KiB. Once it answers, it is slow for 30 s: its pages have 256 KiB, and a round waits for them.
- **Test.** `PullDeliveryTest.backlogOfASlowShardIsDelivered`.
- **Cost.** A shard has the smaller pages for 30 s after an outage too. If it fails again in that time, the reads in progress wait 5 s for it instead of 1 s.
