# core-250: a get with `stored_fields` got 404 while its index was replaced

A model tester found it on real processes. While one `POST /_aliases` added a new index and removed the old one, gets through the alias got 63 responses with `index_not_found_exception` in 20 switches. Release 0.4.0 has it.

- **Cause:** `GetRoutes` resolved the index's name again to render the fields. By then the name could be gone, or mean another index.
- **Fix:** a `GetResult` carries the index that the get resolved. The route takes that index's current mappings by its UUID, or the resolved ones if it has been deleted. No other route resolves a name while it renders.
- **Test:** `metadata/stored_fields_get_misses_replaced_index.py`. It needs a race to fail, so it is not in CI.
- **Cost:** none.
