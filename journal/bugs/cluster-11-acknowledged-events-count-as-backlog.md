# cluster-11: one full voter refuses writes although the consumer keeps up

Found by a model tester of the fix of [J29](J29-one-full-voter-blocks-writes.md). At over 4 MiB/s to one shard, 51 of 150 bulks were refused.

**Cause.** The backlog was measured from the trim floor, which moves only every 2 s.

**Fix.** It is that size times the unacknowledged share of its events. Reading the consumer's exact position would need a file, on the loop.
If events differ in size, the estimate is wrong until the next trim.

**Tests.** `DiskFaultTest.acknowledgedEventsThatAwaitTheirTrimAreNoBacklog` and `disks/low_voter_refuses_writes_without_backlog.py`.

**Cost and limits.** No cost. A consumer whose logged position is 8 MiB behind still causes a refusal, as it did for at least one bulk in the script's rerun.
