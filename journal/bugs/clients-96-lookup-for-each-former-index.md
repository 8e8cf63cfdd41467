# clients-96: a nightly load through a link got slower with each new index

- **Found by** a model tester of the clients. 50,000 rows took 10.6 s into the first index, and 53.5 s into the 14th.
- **Cause.** The fix of clients-50 looks up all rows under the path of each index in the state directory, even in an empty index.
- **Fix.** After two other paths, `load` refreshes and counts the index, and ends the lookup if it is empty.
- **Test.** `LoadIdentityIT.onlyAnEmptyIndexLimitsTheLookupsForEarlierIndices` and `load_rereads_file_for_each_former_index.py`.
- **Cost.** Those two requests.
- **Limit.** An index with documents still gets every lookup. A fixed limit would double the rows of an older restored index.

**Outcome:** ended by [ids from content](../load-content-ids.md). No other index is consulted. `--append` reads the target index once.
