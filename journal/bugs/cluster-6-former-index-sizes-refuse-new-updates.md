# cluster-6: a former index's document sizes refuse new updates of small documents

Found by a model tester of the core, at d76fd6aa. **Fixed**. The cause was read in the code.

- **Promise.** L1, loosely: the node sheds writes without being overloaded. Minor: the 429 is retryable.
- **Trigger.** An alias moves from an index with 1 MB documents to one with tiny documents of the same ids. Three clients send bulks of 48 newly keyed updates with `_source=true`. The heap is 332 MB. One client alone passes.
- **Observed.** `new updates of 25-byte documents have the statuses {429: 1060, 200: 380}: requests in flight exceed the limit of 21757952 bytes`
- **Cause.** cf52ac50: `FormerOutcomeFinder` reserves the sizes of the former index's documents, up to 12 MiB per shard, although a new key returns nothing. `ReturnedSources` keeps the surplus until the request ends.
- **Repeats.** 2 of 2. The control passes.
- **Release.** Does not have it: all 1,440 items get 200.
- **Script.** `former_index_sizes_refuse_new_updates.py` (15 s).
- **Fix.** The estimate is replaced by [an allowance](writes-2-returned-sources.md#fix-an-allowance-with-each-request), so a lookup without an outcome reserves nothing. The script passes, and
  `WriteMemoryTest.newUpdatesReserveNothingForTheDocumentsOfAFormerWriteIndex` shows it.
