# operations-140: a by-query request on a pattern omitted an index that was being restored

A model tester found it on real processes. `POST /listings-*/_delete_by_query` answered 200 without a failure, and left the 200 matches of an index whose restore was running. Its retry changed nothing either. Release 0.4.0 has it.

- **Cause:** the route used the lookup of searches, in which a single pattern skips such an index.
- **Fix:** it gets the 409 of every other write, before any change.
- **Test:** `tasks/by_query_pattern_skips_restoring_index.py`, in CI.
- **Cost:** such a request must wait for the restore, or exclude the index. An abandoned restore blocks it until that index is deleted.
