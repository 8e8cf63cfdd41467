# retries-6: retry creates index under removed alias

Found by a model tester of retries, backups and paging, on real processes. **Open**. Release 0.2.0 has it too.

- **Symptom.** A keyed retry arrives between an alias's removal and its addition: it creates an empty index of that name, and the addition gets a 400.
- **Cause**, read in the code. `WriteTargetResolver.findIndex` creates the index before the lookup.
- **Test.** `retry_creates_index_under_removed_alias.py` is an expected failure.
