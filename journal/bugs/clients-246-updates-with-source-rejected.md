# clients-246: `load` rejects valid updates that ask for `_source`

A model tester found it on real processes.

- Severity: low (valid rows are not loaded, but are reported, with exit code 3).
- Promise: C8 (only bad rows are rejected); the remainder of connectors-21.
- Trigger: no fault, default options. A bulk file has 4,000 updates with `"_source": true`, for distinct documents of 20 KB in one shard.
- Result: 328 and 402 rows in two runs are rejected with "the [_source] of earlier updates in this request exceeds 8388608 bytes on one shard". The loader chose the bulks, and never uses the returned source.
- Cause: cli/src/main/java/io/cedarline/cli/load/BulkSender.java:156. A 413 is final if the row is the first of its document in the request. That holds for the limit of one document, but this limit covers all documents of a shard.
- Release 0.4.0: not run.
- Script: `load/load_rejects_valid_updates_that_return_source.py`
- `VIOLATION: 648 valid rows are rejected`
- Fix: if a request admitted any write, the loader also resends the documents of which every write got a 413. No later write of those is saved, so their order holds. The script failed without it.
- Rejected on paper: omitting `_source`, because a row with its own key must be sent as `_bulk` would send it.
- Cost: a row that is itself too large is sent once more.
