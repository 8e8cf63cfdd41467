# Last findings: the fixes of metadata2

A model tested commit 19db5347 on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

- feed-28: backup of 0.2.0 restored at level 2: the usual PUT with credentials gets 409. `addMissingCredentials` needs `formerFeeds`.
- limits-25: 500 KB of "1," under word_delimiter_graph passes the budget, takes 8 s, searches 503. `FilterCost.WORD_LENGTH`.
- limits-26: SourceRenderer's queue has no deadline; a plain filtered bulk waits for the sum of slow filters' timeouts.
- limits-27: J18: successes of /_search count per index, refusals once; green at 50% refusals.
