# The HTTP server and the document API

## Problem

The official clients must work unchanged, nothing may be silently ignored, and a slow or careless
client must hold bounded memory. The node and the queue need the same server.

## Decisions

No alternative below was benchmarked; they were chosen for correctness.

**Parameters are declared on the route.** The other way is to let the handler read what it wants and
complain about the rest. With asynchronous handlers the write may be under way by then, and a 400
would no longer mean "not applied". The price is that a route names each parameter twice.

**One request at a time per connection.** Running pipelined requests concurrently and reordering the
responses gives one connection more throughput, but a pipelined get could overtake the put before
it, and a client that does not read could hold many responses. In sequence, ordering and
backpressure need no further mechanism. Reading stops only when a second request is waiting, so the
common case never changes the selector's interest set.

**Memory is reserved as bytes arrive**, not from `Content-Length`. Otherwise a few idle connections
that declare 100 MB each would take the whole budget. gzip is inflated in steps under the same
limit, off the I/O threads.

**The coordinator does not build document trees.** The leader has to parse a document anyway. A bulk
is cut at newlines, and `doc` and `upsert` are cut out of an update by the parser's byte offsets.
Numbers therefore keep their spelling, and the fingerprint covers the client's bytes.

**Three browser checks**, because each leaves a gap alone: `Origin` is absent from image and script
loads, which `Sec-Fetch-Site` covers, and both look same-origin after DNS rebinding, which only
`Host` shows. Refusing form content types covers browsers that send neither header.

**A malformed bulk action line fails the whole request.** Skipping it would need a guess about
whether a document line follows, and a wrong guess executes a document as an action.

## Found along the way

- Jackson detects UTF-16 and UTF-32 and skips a byte order mark. Sources are copied into responses
  and events unparsed, so one such document would have made them invalid JSON. The API checks the
  encoding first.
- `"_id": "\ud800"` parses, and encodes to the same bytes as `?`. Ids and keys with an unpaired
  surrogate are refused, and percent-decoding is strict for the same reason.
- **Wrong guess: a budget on body bytes bounds the heap.** With a 219 MB heap, four concurrent 16 MB
  bulks were shed properly (three 429s). Ten bulks of 100,000 empty documents, only 1.6 MB each,
  killed the node with an `OutOfMemoryError`: the cost is per item, not per byte.

## Comparison with OpenSearch 3.5

64 requests went to both, comparing status and every field but reasons, timings and identifiers. 16
statuses differed. Fourteen were refusals of parameters or endpoints that we did not support, and
one of those mattered: `timeout` on `_nodes/http`, which a sniffing client may send. It is accepted
now, as are `expand_wildcards` and `retry_on_conflict` on any bulk action. `HEAD` on a pattern that
matches nothing now gives 200, as there. `wait_for_active_shards=all` stays a 400, because a write
waits for a majority and no more, and health of an unknown index stays a 404 rather than a 408.
