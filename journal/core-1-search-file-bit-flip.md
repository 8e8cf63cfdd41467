# core-1: a changed bit in a search index gave wrong answers

**Found by** a model tester of the core. After one bit of a term changed on a stopped node, that node counted 0 or 64 of 500 documents, under green health. A copy from it was wrong too.

**Cause.** Lucene verifies only small files when it opens an index, and none when it searches.

**Fix.** `LuceneSearchIndexStore.open` verifies every file of the commit, so a start and a received copy rebuild a damaged index before it answers. The children of a split skip this if the process has verified their parent, because their views would otherwise age while the files are read. The first attempt worked.

**Tests.** In `LuceneSearchIndexStoreTest`, `reportsDamageToAnyFileAsCorruption` now requires the error from opening alone, and `damagedFilesDoNotOpenAsAForkOrACopy` is new. Both fail without the fix.

**Cost.** A replica reads its whole search index once before it serves searches. This was not timed.

**Still open.** A bit that changes while the index is open is found only by a merge, a failed search, a repair round or the next start. Lucene has one checksum for each file, so no single read can be checked. No fix was built. A checksum for each block would have to be verified at every read, because the kernel can load a mapped page again at any time; it needs a new file format, and gives up reading from the mapping. More frequent repair rounds only shorten the time.

`open_search_file_bit_flip.py` shows the remaining case, and is an expected failure.
