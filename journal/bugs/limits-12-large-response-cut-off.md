# limits-12: an idle node cut off a large response

Found by a model tester (limits).

## Symptom

Without TLS, a response above 1/32 of the heap ended after one second, although its client was reading.

## Cause

Netty's HTTP encoder splits a response into several writes with plain promises, so the progressive promise saw no progress, and the client
looked stalled.

## Fix

`ProgressReporter`, which only TLS connections had, is the first handler of every connection. With that alone, the test failed
once: the first write had passed a quarter of the response to a fast reader, and the interval began only after it. Those bytes count now.

## Test

`HttpServerTest.keepsAClientThatReadsALargeResponseWhileMemoryIsScarce`.

## Cost and limits

A client that reads nothing may be dropped after 2 s instead of 1 s.
