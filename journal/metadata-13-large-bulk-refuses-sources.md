# metadata-13: an update that returns 12 bytes gets 413 in a large bulk (minor)

Found by a model tester (fences and health). Open; no fix has been tried.

- Promise: docs/api.md#limits allows a body of 3/32 of the heap, and returned sources of 1/16. docs/overload.md does describe the shared budget, so a correction of api.md may suffice.
- Trigger (plain use): a bulk between 1/16 and 3/32 of the heap has one update with `_source`.
- Effect: that item gets 413 on an idle node; all others are saved.
- Cause: `ReadReservation.reserve` counts the body towards the results' 1/16. By the code, it was a lasting 429 before 306153ab.
- Script: retries/large_bulk_refuses_small_returned_source.py, "an update that returns 12 bytes got 413 on an idle node".
- 2 of 2. The control passes. 0.2.0 passes.
