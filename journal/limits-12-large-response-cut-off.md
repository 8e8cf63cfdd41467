# limits-12: an idle node cut off a large response

Found by a model tester (limits).

## Symptom

Without TLS, a response above 1/32 of the heap ended after one second, although its client was reading.

## Cause

Netty's HTTP encoder splits a response into several writes with plain promises, so the progressive promise saw no progress, and the client
looked stalled.

## Fix

`ProgressReporter`, which only TLS connections had, is the first handler of every connection.

## Test

`HttpServerTest.keepsAClientThatReadsALargeResponseWhileMemoryIsScarce`.

## Cost and limits

None measured.
