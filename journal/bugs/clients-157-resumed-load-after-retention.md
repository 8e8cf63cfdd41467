# clients-157: a resumed load applied keyed rows again after the retention

Found by a model tester of the connectors, on real processes of release 0.4.0.

- **Symptom.** A bulk file with keys that are no UUIDv7 was killed with a batch in flight, and resumed after the retention. Each of 20 rows had two events, with exit code 0.
- **Cause.** `BulkSender` found an uncertain batch only by the server's 422 for the loader's own dated keys.
- **Fix.** That of [connectors-17](connectors-17-resumption-revives-documents.md), in a8e914d1.
- **Tests.** `LoadRepeatIT`, and `load/resumed_load_doubles_keyed_rows_after_retention.py`, which takes about 12 minutes.
