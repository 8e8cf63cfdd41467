# clients-160: `load` ignored an action line's `index_uuid`

Found by a model tester of the connectors, on real processes of release 0.4.0.

- **Symptom.** An item with another index's UUID overwrote a document, with exit code 0. `_bulk` answers 404 for the same file.
- **Cause.** `Item` replaced the value by the UUID of the loaded index.
- **Fix.** The loader no longer replaces it, since a8e914d1.
- **Tests.** `LoadRepeatIT`, and `load/load_ignores_index_uuid_of_action.py`.
- **Cost.** A file whose actions name another `index_uuid` no longer loads into this index.
