# core-306: `load` rejects a valid update with `_source` if a later row of its id is malformed

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: low (the rows are reported, with exit code 3). It is a remainder of clients-246.
- Promise: C8 (only bad rows are rejected).
- Trigger: no fault. 3,000 updates with `"_source": true` of documents of 40 KB; every 20th is followed by a row of the same id with an unsupported script. 47 valid updates are rejected too.
- Cause: cli/src/main/java/io/cedarline/cli/load/BulkSender.java:162. Any result other than a 413 puts the id in `admittedIds`, also a 400 from the coordinator, which the shard never saw.
- Remedy: count only saved, unchanged or unknown writes as admitted for that id, or remove `_source` from the rows, because the loader never reads it.
- d1ffc035: has it, and worse (1,320 valid updates, by clients-246).
- Script: `load/bad_row_rejects_update_with_source.py`
- `VIOLATION: exit code 3; 65 documents lack their valid update`
