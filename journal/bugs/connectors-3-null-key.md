# connectors-3: a null key wrote twice

Found by a tester, which is a model, with `load/load_doubles_rows_with_null_key.py` and `clients/java_client_doubles_write_with_null_key.py`.

With `"idempotency_key": null` or `Write.withKey(null)`, one lost response doubled the write. The loader and the client tested for the field's presence, while the server
takes a null for no key.

The loader drops a null key, so the batch's key applies. `Write.ofBulkItem` generates a key for it, and `withKey(null)` keeps the write's key. An exception would have
broken a service that forwards an optional header. The tests are `WriteTest.aNullKeyLeavesAGeneratedOne` and `LoadRepeatIT.aNullKeyIsReplacedByTheKeyOfTheBatch`. It costs nothing.
