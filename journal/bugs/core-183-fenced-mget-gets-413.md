# core-183: a large `_mget` gets a 413 if a fence refuses it, and succeeds when it is repeated

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: low (wrong, non-retryable status; needs a heap below about 1 GB. Larger heaps only reserve more).
- Promise: L1 ("A 413 cannot fit an idle node"), L3.
- Trigger: an `_mget` of 10,000 small documents on 48 shards is overtaken by an alias change (links delayed by 300 ms); heap of about 400 MB.
- Cause: **8f0bc9e9**. `repeatFencedGets` now calls `getDocuments` once for each shard. `DocumentRead.estimateByteCount` limits the allowance to 1 MiB for each call, so the request reserves 4 KiB for each document (up to 40 MB) instead of 1 MiB in total.
- Script: `limits/fenced_mget_gets_413.py`; 2 of 2 runs at cab55f31. The control passes, and so does 5b848c44.
- `VIOLATION: 413, and 200 for its repetition: the request needs more than the 24555171 bytes of memory that this node allows; send or request fewer documents at once`
