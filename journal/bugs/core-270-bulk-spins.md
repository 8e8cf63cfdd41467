# core-270: a bulk with refused new fields spun while others edited its document

A model tester of the [fix of J35](J35-schemas-on-replication-threads.md) found it on real processes. No release has it. All items of a bulk with 40 such updates timed out beside 440 edits a second.

- **Cause:** A rejection was found by the digest of the merged source, which other edits changed while the request was out of the queue.
- **Fix:** that part of the change was undone.
- **Test:** `writes/rejected_update_of_hot_document_spins.py`.
- **Cost:** J35's stall is back.
