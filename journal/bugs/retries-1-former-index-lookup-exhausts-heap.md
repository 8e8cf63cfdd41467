# retries-1: former index lookup exhausts heap

Found by a model tester of retries, backups and paging, on real processes. **Fixed** from feature level 2. The fix of [history-3](history-3-retry-without-write-index.md) caused it.

- **Symptom.** A bulk of updates with `_source` of large documents is retried while its alias has no write index: the coordinator runs out of heap.
- **Cause**, read in the code. `FormerOutcomeFinder` asks all shards at once, and `ReturnedSources` reserves nothing for their sources.
- **First fix.** Each shard's lookup goes through `ReturnedSources.sendReserved`, as a write does, with the documents' sizes in the former index.
  That also covers a completed switch, after which 0.2.0 runs out of heap too.
- **Test.** `WriteMemoryTest.sourcesFromAFormerWriteIndexStayWithinTheReservation` fails without the fix, with and without a write index.
  `former_index_lookup_exhausts_heap.py` passes: 20 items get their outcome, and 540 a 429.
- **Cost.** One more read per shard of a former index for keyed bulk updates that return `_source`. Items that do not fit must be resent in
  smaller bulks ([leads-4](leads-4-stored-outcome-before-limits.md)). No format changes.
- **Its remainder, read in the code.** The estimate uses the documents' present sizes, in former and current indices. If they shrank or were deleted
  after the first attempt, the stored sources exceed it. A fix needs a lookup that returns the outcomes' sizes.
- **Fix.** Each lookup carries [an allowance](writes-2-returned-sources.md#fix-an-allowance-with-each-request), and reports the sizes of the stored sources. `WriteMemoryTest.retryReservesTheStoredSourcesOfDeletedDocumentsAndOmitsThoseThatNeverFit` shows it.
