# metadata-4: documents that kept becoming due stalled the pass over the store

Found by a model tester (metadata and expiry), in a check of the fix of writes-7.

- **Symptom.** 100,000 documents predated the expiry field's mapping, and 800 became due each second. About 100 were deleted each second, and
  over 3,300 of 4,000 overdue ones remained after 30 s.
- **Cause.** `StoreExpiryScanner.scanStore` read no page while any entry in memory was due.
- **Fix.** Every scan advances an incomplete pass. Deletions now free entries during a pass, so it skips dates after an evicted one, which would delay the next pass.
- **Test.** `ExpiryCandidatesTest.documentsThatKeepBecomingDueDoNotStallThePass` fails without the fix.
- **Cost.** During a pass, each batch of deletions waits for the paced read of 16 pages.
