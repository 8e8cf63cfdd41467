# limits-17: `unique` was quadratic in the values of an array

- **Found by** a model tester of inputs and limits: one value of 100,000 words and 240,000 short ones stopped indexing for 21 s.
- **Cause.** `UniqueTokenFilter.reset` called `HashSet.clear`, which takes time in the table's capacity.
- **Fix.** Each value gets a new set.
- **Test.** `LinearAnalysisTest.uniqueFilterAcceptsManyValuesAfterALongOne`.
- **Cost.** One allocation per value.
- **Not covered.** The tester also saw runs of a million underscores delay indexing by 11 to 21 s with the standard tokenizer. That is [since fixed](limits-2-quadratic-analysis.md#underscores-and-zero-width-joiners).
