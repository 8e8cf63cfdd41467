# retries-5: load stops at bad row after lost response

Found by a model tester of retries, backups and paging, on real processes. **Fixed**. The fix of [clients-7](clients-7-saved-write-as-rejected.md) caused it.

- **Symptom.** The response to a bulk with a row beyond `total_fields.limit` is lost: `load` stops with exit code 1.
- **Cause**, read in the code. `PendingWrite` reports the stored `illegal_argument_exception` as `Unknown`, and `BulkSender` gives up.
- **Fix.** `BulkSender` sends such rows again in a new call, and takes that answer. The ambiguity below does not concern the loader,
  which checks after each batch that its alias has a write index. The cost is one request. A second lost response stops the load, which resumes.
- **Test.** `LoadIdentityIT.aBadRowIsRejectedAfterALostResponse` and `load_stops_at_bad_row_after_lost_response.py`.
- **Options in the client, none built.** The stored error has the same status and type as the refusal for an alias without a write index. Taking that type as
  conclusive brings back clients-7 with a coordinator of 0.2.0, and matching the reason's text covers only this one limit. A fix needs the
  response to mark a stored outcome.
