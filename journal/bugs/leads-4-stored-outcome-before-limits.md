# leads-4: a saved bulk item got a 413 on its retry

- **Found by** a model tester of the area `leads`, with replayed updates of 1 MB documents that return `_source`.
- **Cause.** `ClientEntryBuilder.addDocument` and `StoredOutcomes.findAll` applied a request's limits before they read the key's outcome.
- **Fix.** Both read the outcome first. Beyond 8 MiB of returned sources, a stored outcome comes without its source, so the response stays bounded.
- **Tests.** `storedOutcomePrecedesTheWorkLimitOfOneDocument` and `storedOutcomeBeyondTheSourceLimitOmitsItsSource` in the shard's `WriteTest`
  fail without the fix. `retries/saved_item_gets_413_on_retry.py` passes.
- **Cost.** Each item beyond a limit takes one read, and such a retry lacks `get`. The time of those reads was not measured. No format changes.
- **Wrong guess.** The first draft read a repeated key's source once per item, without a bound. Both paths now keep the answer for the request.
- **Read in the code.** `ReturnedSources` refuses a shard's items on the coordinator if their sources do not fit its heap, before any
  lookup. `document.find_outcomes` returns sources, so it would need that same memory; such items now get a 429
  ([limits-14](limits-14-source-estimate.md)).
- **Fix of that remainder.** Each identical retry got that 429. With [an allowance](writes-2-returned-sources.md#fix-an-allowance-with-each-request), the lookup comes first, and an outcome whose source never fits is returned without it.
  `WriteMemoryTest.retryReservesTheStoredSourcesOfDeletedDocumentsAndOmitsThoseThatNeverFit` shows it.
