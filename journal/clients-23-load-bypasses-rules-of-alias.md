# clients-23: load bypasses rules of alias

Found by a model tester of the loader and the relay, on real processes. **Open**. The fix of [clients-8](clients-8-load-checkpoint.md) caused it.

- **Symptom.** `load` writes to an alias: it ignores `is_write_index: false`, and applies keyed writes again after the alias has moved.
- **Cause**, read in the code. `Item.toWrite` names the resolved index, so the server consults neither the former write indices nor the flag.
- **Test.** `load_bypasses_rules_of_alias.py` is an expected failure.
