# byquery-10, byquery-11: a script left a former value, and escaped its neighbours

A model tester found both. `ctx._source.offer.status = 'sold'` left `"offer.status": "active"` in the source, so searches still found the listing
as active. `ctx._source.offer.likes++` got a 413 on 1.6 MB of emoji beside it, because each became 12 bytes of escapes.

Both had one cause: scripts edited a parsed tree by literal keys, and printed each top-level field again. Partial documents had long edited the bytes.

`SourceEditor` now edits the bytes for scripts too, and finds spellings with `DottedKeyMerger`. Arithmetic on a field that has a value under
several spellings gets a 400, because no rule says which is current.

The tests are rows of `UpdateScriptTest`. A script no longer builds the tree of the stored document; that was not timed.
