# clients-240: the hooks took a document for a bulk's response

A model tester found it on real processes. After a resend of `GET _source`, a document with an array `items` raised an exception in Python, ended the Node.js process, or had a stored `"status": 429` changed to 504. Release 0.4.0 has it.

- **Cause:** both hooks recognized a bulk by the shape of the response. The Java hook uses its type, and was right.
- **Fix:** they go by the request's path. A document with the id `_bulk` has a longer one.
- **Test:** `clients/hooks_treat_document_as_bulk_response.py`. `OfficialClientRetryIT` checks that bulks are still marked.
- **Cost:** none. Users must copy the hook again.
