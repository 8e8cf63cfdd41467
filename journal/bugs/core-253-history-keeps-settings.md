# core-253: the mapping history kept a copy of the settings for each change

A model tester found it on real processes. With 16 shards and 0.9 MB of synonyms, each new field of an index with `"dynamic": false` took 18 MB of heap, and a node with 505 MB exited at the tenth. Release 0.4.0 has it.

- **Cause:** each period of each replica's history holds a whole definition, decoded into strings of its own.
- **Fix:** `IndexDefinition.read` interns both texts, so a node holds each distinct one once. The stored form is unchanged.
- **Test:** `limits/mapping_history_retains_synonyms.py` now passes its 30 changes. It depends on the heap, so it is not in CI.
- **Cost:** one hash of each text for each decoded definition. The disk still holds every copy.
