# core-1: a changed bit in a search index gave wrong answers

**Found by** a model tester of the core. After one bit of a term changed on a stopped node, that node counted 0 or 64 of 500 documents, under green health. A copy from it was wrong too.

**Cause.** Lucene verifies only small files when it opens an index, and none when it searches.

**Fix.** `LuceneSearchIndexStore.open` verifies every file of the commit, so a start and a received copy rebuild a damaged index before it answers. The children of a split skip this if the process has verified their parent, because their views would otherwise age while the files are read. The first attempt worked.

**Tests.** In `LuceneSearchIndexStoreTest`, `reportsDamageToAnyFileAsCorruption` now requires the error from opening alone, and `damagedFilesDoNotOpenAsAForkOrACopy` is new. Both fail without the fix.

**Cost.** A replica reads its whole search index once before it serves searches. This was not timed.

## An open index

A bit that changed while the index was open was found only by a merge, a failed search, a repair round or the next start. Block checksums were first
rejected on paper, on the wrong guess that they need a new file format.

**Fix.** `VerifyingDirectory` computes a CRC-32C for each 512 bytes when it opens a file, and then verifies Lucene's checksum of the whole file. Each read copies its
blocks from the mapping and checks the copy. A mismatch fails the search like other damage. The first attempt failed its test, because Lucene wraps a failed read of
doc values in a plain `RuntimeException`. It also used Lucene's slices, whose own buffers it could not clear after a failure.

**Tests.** `byteThatChangesInAnOpenIndexNeverChangesAnAnswer` fails without the fix, and `open_search_file_bit_flip.py` passes.

**Cost.** The checksums take 0.8% of the open files in heap, and each open reader of a file has buffers; no budget counts either. A file is read twice more when it opens,
and Lucene's prefetch hints are lost. Resident data is verified only when it loads. `experiments/TimeIndexReads.java` gave these CPU µs for Lucene's own searches of
300,000 documents, in three alternating runs of the first attempt on a busy machine:

| Search | Mapped | Verified |
|---|--:|--:|
| An id | 8.4, 8.5, 4.2 | 17.2, 17.6, 16.8 |
| A word | 86, 73, 48 | 81, 82, 107 |
| A word, sorted by price | 324, 241, 245 | 678, 385, 696 |
| A phrase | 394, 298, 298 | 568, 366, 518 |

One pair of short `bench storefront` runs on an overloaded machine had 1.5 to 3.9 times the CPU for a search, which was noise.
[An idle machine](../cost-of-correctness-fixes.md#searches) shows a few percent, for an index whose hot data is resident.
