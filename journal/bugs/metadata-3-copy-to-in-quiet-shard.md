# metadata-3: expiry missed a change of copy_to in a quiet shard

Found by a model tester (metadata and expiry), in a check of the fix of writes-7.

- **Symptom.** The expiry field was mapped, and later got a `copy_to`, with no write between. 10 of 10 expired documents remained.
- **Cause.** `StoreExpiryScanner` repeated its pass when the field or the mapping history changed. The history gains no period without a write.
- **Fix.** The pass also depends on the active mappings.
- **Test.** `ExpiryCandidatesTest.copyToThatFollowsACompletedPassStartsAnother`. It first failed with the fix too: the test's `enableExpiry` did not
  store its definition, so the next change reused that version. The helper now stores it.
- **Cost.** In a shard with such documents, every mapping change starts the background pass again.
