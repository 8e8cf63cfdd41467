# clients-3: a keyed create without an id was applied twice

Found by a model tester of the clients. [writes-6](writes-6-derived-ids.md) has the cause, the options and the fix, which holds from feature level 2.

- **Remains.** A bulk item that was saved at level 1 and is retried with other bytes writes again. Only its bytes lead to its id, and so to the
  shard and key of its stored outcome. No fix was tried.
- **Test.** `respelled_retry_of_level_1_item_writes_again.py` is expected to fail.

## Outcome in 0.4.0

The floor of [J40](J40-switch-under-first-release.md) also covers every write with its own key and no id. An undated key remains exposed, and so does a key
in a restored backup of level 1, whose lost writes must be applied. `DerivedIdTest` and `respelled_retry_with_dated_key_writes_again.py` test the refusal.
