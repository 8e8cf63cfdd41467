# retries-5: load stops at bad row after lost response

Found by a model tester of retries, backups and paging, on real processes. **Open**. The fix of [clients-7](clients-7-saved-write-as-rejected.md) caused it.

- **Symptom.** The response to a bulk with a row beyond `total_fields.limit` is lost: `load` stops with exit code 1.
- **Cause**, read in the code. `PendingWrite` reports the stored `illegal_argument_exception` as `Unknown`, and `BulkSender` gives up.
- **Test.** `load_stops_at_bad_row_after_lost_response.py` is an expected failure.
- **Options, none built.** The stored error has the same status and type as the refusal for an alias without a write index. Taking that type as
  conclusive brings back clients-7 with a coordinator of 0.2.0, and matching the reason's text covers only this one limit. A fix needs the
  response to mark a stored outcome.
