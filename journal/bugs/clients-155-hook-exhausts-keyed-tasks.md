# clients-155: a hooked client gets 429 for by-query requests after the 5,000th

Found by a model tester of the connectors, on real processes of release 0.4.0.

- **Symptom.** The last 50 of 5,050 `delete_by_query` calls through the Python hook got 429. By the code, that lasts until the first tasks leave the key retention.
- **Cause.** The hooks add a key to every request, and the cluster state holds at most 5,000 keyed tasks.
- **Fix.** None. Lifting the limit needs a store for those records outside the cluster state.
- **Test.** `clients/hooked_client_exhausts_by_query_tasks.py` is expected to fail.

| Fix, on paper | Why it was not built |
|---|---|
| The hooks give by-query requests no key | A client's resend after a timeout would run a script twice, which is worse than a 429. |
| Forget the oldest completed task | Its retry would run again. |
| The same for UUIDv7 keys only, and refuse keys older than the newest forgotten one | Safe, and the likely fix. But that time is a new part of the cluster state, and every backup and restore must carry it, or a restored index runs the forgotten task again. |
