# clients-93: `load` could not look up long rows

- **Found by** a model tester of the clients. With 5,000 documents of 21 KB in one shard, each `--restart` failed.
- **Cause.** The limit of `_mget` counts sources even with `_source=false`, and `load` repeated the same request.
- **Fix.** After a 413 it asks for each half of the ids.
- **Test.** `LoadIdentityIT.aLookupThatExceedsTheResponseLimitIsDivided` and `load_lookup_exceeds_response_limit.py`.
- **Cost.** The refused requests.
