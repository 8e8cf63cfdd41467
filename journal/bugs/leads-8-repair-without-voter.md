# leads-8: a repair that left out a voter reports success

Found by a model tester who followed the leads of others.

- **Symptom.** With one follower down, a repair completes like a full comparison, and postpones the scheduled one.
- **Cause.** `Repairer` logged a slice as compared after ten attempts without a voter.
- **Fix.** A round logs a slice only if every voter has answered. After ten attempts it retries every 10 s, and the task's phase is `waiting_for_nodes` while a voter's node is down.
  The comparison after a copy still leaves the voter out, because the copy may be its replacement.
- **Rejected on paper.** Completing with an error: the omission would have to be logged, in a new format, and the voter would still not be compared.
- **Cost.** While a voter is down and not replaced, the other voters are not repaired, and shards that wait occupy the task's concurrency limit.
- **Test.** `RepairTest.roundWaitsForAStoppedVoter`.
