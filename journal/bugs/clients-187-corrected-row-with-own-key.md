# clients-187: a corrected row with its own key could not be loaded as advised

Found by a model tester, on real processes.

- **Symptom.** The corrected row got `idempotency key [edit-1] was already used for a different request`, and the same advice again.
- **Cause.** A mapping error is the key's stored outcome, as the API promises, and the advice did not mention the key.
- **Fix.** The rejection says that the corrected row needs a new key. The loader does not change the key itself: it belongs to the file's producer, and decides the id of a row without one.
- **Test.** `load/corrected_row_with_own_key_is_rejected.py`, which follows the printed advice.
- **Cost and limits.** The operator edits the key as well as the value.
