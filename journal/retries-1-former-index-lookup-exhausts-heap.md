# retries-1: former index lookup exhausts heap

Found by a model tester of retries, backups and paging, on real processes. **Open**. The fix of [history-3](history-3-retry-without-write-index.md) caused it.

- **Symptom.** A bulk of updates with `_source` of large documents is retried while its alias has no write index: the coordinator runs out of heap.
- **Cause**, read in the code. `FormerOutcomeFinder` asks all shards at once, and `ReturnedSources` reserves nothing for their sources.
- **Test.** `former_index_lookup_exhausts_heap.py` is an expected failure.
