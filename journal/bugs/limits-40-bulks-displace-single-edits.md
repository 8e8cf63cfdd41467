# limits-40: waiting bulks took the write memory of single edits

Found in the simulator, by the test of [guards-4](guards-4-single-edit-behind-expiry.md).

- **Symptom.** 30 of 40 edits of 250 bytes got "exceed its share" while bulks waited for the indexing window.
- **Cause.** A shard may hold as much as remains free. The last admitted bulk takes it beyond that, and then no request of any size fits.
- **Fix.** In `ShardBudget`, a request of one item also passes while the shard's single edits hold at most an eighth of the free memory.
- **Rejected on paper.** Counting a bulk twice leaves room too, but refuses large bulks that pass today. An equal share for single edits would let one stalled shard take three quarters.
- **Test.** `IndexingDelayTest.singleEditIsAdmittedWhileAnExpiryStepWaits`, which failed without the fix.
- **Cost.** A stalled shard can hold about 56% of the write memory instead of 50%.
