# cluster-12: a follower beyond its quota keeps a released log

Found by a model tester of the fix of [cluster-7](cluster-7-majority-fills-a-voter.md), which caused it. After the deletion of a consumer, a full
follower kept 876 MiB of its backlog.

**Cause.** It handled every append as a heartbeat, which it accepts, so its leader never offered the copy that replaces that log.

**Fix.** It answers appends without entries truthfully. If the leader then sends entries again, it pauses that for 10 s.

**Tests.** `DiskFaultTest.followerBeyondItsQuotaIsOfferedACopy` and `disks/lagging_full_follower_keeps_released_log.py`.

**Cost.** While a leader retains what such a follower lacks, it sends up to 8 MiB in vain every 10 s.

**Remaining case.** At 1,000 writes a second over links with 2 ms of latency, the follower kept its log until the writes stopped, probably because
every append had entries. At up to 637 a second it did not. No fix was tried; `disks/steady_writes_keep_released_log_on_full_follower.py` is expected to fail.
That script first failed in its set-up, because its proxy dropped delayed bytes when a connection closed.

## The second fix

The follower's guess about when to answer truthfully is deleted. The leader already knows enough: it offers a copy to an active follower whose
acknowledged index has been below the start of its log for 5 s. The follower still ignores the offer if it has committed that far. Offering
at once was rejected, because a restarted follower acknowledges index 0 for a round trip, with a commit index that is low too.

The 8 MiB that were sent in vain are gone as well. Both scripts pass on real processes.
